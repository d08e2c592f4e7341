# Hidden members of shards were not audited

- **Found by** a model that held the README's limits against the promises.
- **Cause.** The layout came from `listShards`, which leaves them out. So does `hello`. Only a set's configuration names them, which the role `read` may not see.
- **Fix.** `HiddenMembers` asks each shard, and they join the copies after the listed members. In a real run, a balance that was changed on a hidden member's disk was a `damaged-row` on its copy.
- **Choices.** They are no fault targets, as a user's commands have never been given their addresses. A login without `clusterMonitor`, and a hidden member that is delayed or out of reach, get a warning: refusing would stop plans that ran before.
- **Test.** `TwoServersIT.aHiddenMemberIsInACopyUnlessItIsDelayed`.
- **Cost.** One more copy for each hidden member of the largest shard.
