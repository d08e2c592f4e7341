# Closures and dead slots grow with each stream

Recorded in the project's own manual. **Open**; no fix was tried.

Each stream that ends leaves a closure on its log nodes, and its slots in the store. A worker opens a stream only after a restart, a seal or a stall, so they grow with the faults and not with the load.

Both are evidence. A witness may return at any time with replies that must be held against the settlements, and a restore to any earlier point is counted from the slots and each stream's last cursor.
Folding old streams together would turn those into bounds.

Test: `RetiredStreamsTest`, expected to fail.
