# A hole that the brokers had made was taken for a loss

**Found by** a model tester of the connectors, on a sound Debezium pipeline with compacted topics and no fault. The three related holes were found by a model that read the code.

**How it showed.** `missing-commit` on the topic in 4 of 6 runs. The broker had compacted the first value of a marker before the reader began.

**Cause.** A missing row is blamed on compaction only if the reader has seen offsets left out. It did not see four kinds of hole:

| Hole | Why it was missed | Fix |
|---|---|---|
| In front of a partition's first record of the run | The search by time gives the first record that is left. | The reader begins one offset earlier. If a record is there, nothing was left out; it is not used otherwise. |
| Before a row that waited when the reader restarted | The bookmark did not have the gap. | It has. |
| Retention inside the commit that is being put together | The partition counted as trimmed only while a later row waited in it. | Any row of the run counts. |
| In the transaction topic, where a commit that was sent again loses its first BEGIN and END | Nothing looked at that topic's offsets. | If it has a gap of two offsets or more and may be compacted, a commit that it lacks, or one that is out of order, makes the run inconclusive. |

**Not chosen.** Taking every partition that does not start at its first offset for compacted: any earlier run would then hide a lost first record. Giving up at any gap in the transaction topic: on MySQL a BEGIN and its END have one key, so compaction removes BEGINs from sound pipelines.

**Test.** In `TopicReaderTest`, `compactionOfTheRunsFirstRecordInAPartitionIsNoLoss`, `aHoleThatCompactionLeftOutlivesItsReader`, `retentionThatCutsIntoTheOpeningIsNoLoss` and `compactionOfTheTransactionTopicIsNoDisorder` failed before. `anEarlierRunInACompactedTopicHidesNoLossOfThisRunsFirstRecord` and `aTransactionTopicWithEveryBeginCompactedIsWhole` guard the two ideas above. Only the first hole was staged on a real broker.

**Cost.** If the login lacks `DescribeConfigs` and one of Kafka's transactions was aborted, which leaves such a gap too, an overtaken row or one of no commit is now inconclusive.
