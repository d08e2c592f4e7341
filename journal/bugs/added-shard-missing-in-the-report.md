# A report lacked a shard that was added during the run

- **Found by** a model that mended [replaced shards](mongodb-shard-replaced.md).
- **How it showed.** The list of members and a finding's `mongosh` commands had only the first shards, so the command could not show a row that had moved to the new one.
- **Cause.** Only the auditors learned of the shard. The launcher, which writes both, kept the layout of the start.
- **Fix.** The launcher asks the routers for their shards whenever it asks the members who they are, every 5 s. New ones come last, and are no fault targets.
- **Test.** `ShardLayoutTest.aShardThatIsAddedComesLastAndOneThatIsRemovedStays` covers only the list. In real runs the third shard was among the members, and in the command for a row that was deleted there.
- **Cost.** On your own sharded cluster, one more login to each router and member every 5 s.
