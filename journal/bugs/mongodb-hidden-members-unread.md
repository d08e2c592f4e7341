# Hidden members of shards were not audited

- **Found by** a model that held the README's limits against the promises.
- **Cause.** The layout came from `listShards`, which leaves them out. So does `hello`. Only a set's configuration names them, which the role `read` may not see.
- **Fix.** `HiddenMembers` asks each shard, and they join the copies after the listed members. In a real run, a balance that was changed on a hidden member's disk was a `damaged-row` on its copy.
- **Choices.** They are no fault targets, as a user's commands have never been given their addresses.
- **A first fix that fell short.** A login without `clusterMonitor`, and a hidden member that was delayed or out of reach, got only a warning, so the run still passed without that member. Now each is refused before the load, with its cause, unless `store.options.unaudited` names the member. The report warns of every address there: a model tester found that it said nothing of one whose shard was added later. A shard that is added in mid-run is not read while it has a member that the login cannot find.
- **Not chosen.** Requiring `clusterMonitor` on every shard would refuse every login of the earlier manual, though most shards hide nothing. Such a login can still count: it asks for a note to be acknowledged by one member more than the routers list. MongoDB answers `UnsatisfiableWriteConcern` only if the set has no further member with data. Members of priority 0 are in `listShards`, so they do not count as hidden. The count was tried on 6.0.16 and 8.3.7.
- **Tests.** `TwoServersIT`, and the `doctor` steps of `ShardedMongoIT`. In real runs, the earlier login still passed with no hidden member and was refused with one; a member that was down or delayed was refused; one that was up was audited.
- **Cost.** One more copy for each hidden member of the largest shard.
