# Closures and dead slots grow with each stream

Recorded in the project's own manual. Mended by [stints](../stints.md), but for streams whose replies or log nodes are lost. What follows was written before that.

Each stream that ends leaves a closure on its log nodes, and its slots in the store. A worker opens a stream only after a restart, a seal or a stall, so they grow with the faults and not with the load.

Both are evidence. A witness may return at any time with replies that must be held against the settlements, and a restore to any earlier point is counted from the slots and each stream's last cursor.
Folding old streams together would turn those into bounds.

Tried: each holder forgot all but the last eight closures that were retired and had no open reply or dispute. Of 20 streams, the log still listed all 20.
By reading, forgetting cannot be local: only the closure says that a stream is retired, so a peer that still has the stream brings it back.
A fix needs the group to agree on one total for many streams, or a restarted worker to go on in its old stream. Either changes the log's format.

Measured: a worker node was killed every 15 s at 2,000 transfers a second, on starved cores. Over 128 streams with 3,050 open transfers, a log node's heap gained about 0.7 MB of closures, and the lead auditor's about as much.
A simulated run of 15 minutes with no fault was weighed object by object. Of what had grown, only [the kept windows](windows-piled-up-at-a-low-rate.md) were found to have no bound.

Tests: `RetiredStreamsTest` and `StintsTest`. `FurtherStreamsTest` is expected to fail.
