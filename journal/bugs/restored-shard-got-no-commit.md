# A restored shard got no commit

**Found by** a model tester of shards, in two ways. Both runs failed, but named no commit.

**While the other shard was idle.** The search for damaged commits ended at the least of the shards' last entries. On the restored shard that was the end of the backup, so the stretch was empty, and the look forgot the entry that it had missed.
It now ends at the version that every shard has reached, and waits until that is past what was seen before.

**With `local` dropped,** as MongoDB's manual says. The new oplog begins after the loss, so the adapter could not say where the shard had gone back to.
`config.transactions` has each session's last write, but new transactions overwrite those at once.
So an auditor remembers the latest changes that it has read from each shard. If an oplog begins with the forming of its set, `SeenChanges` holds the rows at that entry against them, and gives the one commit after which they were so. If none or several fit, it says nothing.

**Still open.** An auditor that had not read the commits around the backup, or has forgotten them, gives bounds only. `ShardOplogIT.soDoesOneThatThisProcessHadNotReadBefore` shows that.

**Tests.** `IdleShardSimulationTest`, `SeenChangesTest`, `ShardOplogIT.aMemberWithANewOplogTellsHowFarItWentBack`.

**Cost.** Up to a sixteenth of an auditor's heap, on a sharded store.
