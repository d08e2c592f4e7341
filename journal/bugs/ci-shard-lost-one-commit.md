# A test of a shard's loss needed two commits, and got one

**Found** by CI: `ShardedMongoIT` wanted `lost-history`, and got `missing-commit` at a loss of exactly one transfer. It came again in two of three tries on four cores.

**Cause.** Two. The run's 18 processes had one session's share of the cores, beside simulations whose idle priority counted only within their own session. Commits took 2 s, and the leader, alone for 2 s, acknowledged one. And the test was wrong: the audit reads only what a majority has, so it cannot tell one lost commit from one that was never applied. A first guess, that the last fixes had slowed shards down, was wrong: 0.4.0 is as slow on four cores.

**Fix.** The suite sets each job's share of the cores: least for work with no clock, and threefold for jobs with three lanes, which the tests of shards now get. The test wants `lost-history` for more than one lost transfer, and now also holds the count against the oplog. Its plan, times and seed are the same.

**Test.** That one.
