# Repeats in added partitions failed a sound topic

**Found by** a model tester of the stores. Partitions were added, Connect crashed, and a reader that was behind reported a `missing-leg`.

**Cause.** Of two copies of a row, the one read first was kept, even if it lay behind later commits in another partition.

**Fix.** Both wait, and the one that can be reached counts. A row that the dead connector never sent can also land behind later commits. So once a key has been seen in two partitions, only a later change of the same row overtakes it, and a partition has passed a commit only after its repeats.

**Test.** `TopicReaderTest.aReplayMayGoToOtherPartitionsThanTheFirstRecordsDid`, with and without a loss, and `aPartitionMayBeLateWithAReplayIntoAGrownTopic`.

**Cost.** A loss just beside such a replay may be named up to 4,096 commits later.
