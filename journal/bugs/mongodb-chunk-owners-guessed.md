# Today's chunk map was taken for the past

**Found by** a model tester of shards. A sound cluster was accused after a chunk was moved and merged, after defragmentation, and after a move there and back.

**Cause.** A chunk's `history` was taken to be whole, and a version before its first entry got that entry's shard. In MongoDB's source a merge leaves one entry,
and a move drops the entries that are older than the config server's snapshot window. So rows were looked for on a shard that did not have them yet.

**Fix.** A map knows which versions it covers, and answers for no others. For an older version `Chunks` reads the config servers' snapshot at that version, and says "collected" if that is gone.
Their window can be shorter than `audit_delay`, so an auditor also reads the newest map once a second, in the background, and fills any gap since the last one from snapshots.

| also considered | why not |
|---|---|
| refuse config servers with a short window | The manual allowed them, and most such runs lose nothing. |
| each shard's `config.rangeDeletions`, in the same snapshot as its rows | It does not say who owns a range while its move is being committed. |
| ask the config servers at every read | The audit would stop while they are down. |

**Tests.** `ChunksTest`. `ShardedMongoIT.blamesOnlyTheRowThatIsLostAfterItsChunkWasMovedAndMerged` has a real loss in the same work.

**Cost.** Two small reads a second on the config servers for each auditor, which keeps up to 1,024 maps.
