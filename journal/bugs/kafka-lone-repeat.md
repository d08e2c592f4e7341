# A Kafka topic passed with an old value as a row's last record

A model tester of the connectors sent ten old records once more, as a redriven dead-letter queue would. Compaction and every upserting sink would keep those values. The run passed.

**Cause.** A true repeat was dropped. That is right for a connector's replay, which goes on to the newest record, but nothing checked that it did go on.

**Fix.** Each partition keeps the last repeat of each row until the rows before it have been given. The reader compares it with the row, and cannot vouch for the topic while one differs. A later write, repeat or snapshot mends it. The run is inconclusive and does not fail, as a replay that is still under way looks the same. Queueing every repeat was rejected: a long replay would fill its partition's queue in front of the row that the next commit waits for.

**Tests.** `TopicReaderTest.aLoneRepeatIsTheLastRecordOfItsRowUntilAReplayMendsIt` and `ReaderNodeTest.anOldValueInTheLastRecordOfARowKeepsTheReaderFromVouching`. Every sound case in `TopicReaderTest` must now end with no stale row.

**Cost and what is left.** A replay costs a look-up for each row. A repeat of a row that the run's commits have not made, or have deleted, is still dropped, since it may be an earlier run's. A reader that restarts inherits the 1,024 oldest stale rows.
