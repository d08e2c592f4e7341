# A replaced shard was reported as lost commits

**Found by** a model tester of shards, who added a shard, moved all of another's chunks there, and removed that one.

**Cause.** A heartbeat checked only how many shards had answered. Once their number was right again, the audit went on reading the shard that had been emptied.

**A first fix** made every read unavailable once an unknown shard had a chunk. That ended the false alarm, but no such run could pass.

**Fix.** The chunk map now has the cluster's shards, from the same snapshot, and covers only versions with those shards. A read asks the shards that hold rows at its version, and `KnownShards` connects to a new one when it first does.
A history is opened anew wherever the holders change, so it needs an old shard only up to its last move. A heartbeat during which the answering shards change is not confirmed, since its router may not have known the new one.

Asking every shard, as before, cannot work: a new one has no snapshots from before it joined, and a removed one gets no more heartbeats.

In real runs a shard was added, another was drained, removed and killed, and the run passed. With a row deleted on the new shard it failed at that commit, and named the shard.

**Still open.** A run's copies are fixed at its start, so a new shard with more members than that has some that no copy could read (`KnownShardsTest`). Resharding was not tried: the shards rename their collections at different times, and another key needs another map.

**Tests.** `ChunksTest`, `KnownShardsTest`, `ShardedStoreTest.aHistoryFollowsTheRowsFromAShardThatIsRemovedToOneThatIsAdded`.

**Cost.** One more small read a second on the config servers for each auditor.
