# A lost record is put down to a compaction that cannot have run

**Found by** a model tester of the fixes. **Open,** and no fix was tried.

**How it shows.** With exactly-once Connect and compacted topics, a dropped record left the run inconclusive. The reason advised a `min.compaction.lag.ms`, which was already an hour. With `cleanup.policy=delete` the run failed rightly.

**Cause.** Kafka's transactions leave gaps in the offsets, and `Brokers.compacts` reads only the policy. A lag that is longer than the run so far would rule compaction out.

**Test.** One in `BrokersTest`, which is expected to fail.
