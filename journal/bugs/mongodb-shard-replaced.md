# A replaced shard was reported as lost commits

**Found by** a model tester of shards, who added a shard, moved all of another's chunks there, and removed that one.

**Cause.** A heartbeat checked only how many shards had answered. Once their number was right again, the audit went on reading the shard that had been emptied.

**Fix.** A heartbeat knows each shard by its members. Two more ways led to rows that nobody reads, and both now end in "unavailable":
a snapshot in which an unknown shard owns a chunk, and a shard's history from the entry at which a chunk begins to leave for one. The second also covers a shard that was added, used and removed again.
The run used to say only that the store committed nothing. It now ends as `wrong-endpoints`, and says what changed.

**Tests.** `ShardLayoutTest`, `ChunksTest.nothingIsReadWhileAShardThatWasAddedHasAChunk`, `ShardOplogIT.aFeedEndsWhereRowsBeginToLeaveForAShardThatNobodyReads`.

**Cost.** None. Such a run still cannot pass, as the new shard is not audited.
