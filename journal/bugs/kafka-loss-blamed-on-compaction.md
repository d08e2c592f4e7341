# A loss was blamed on compaction when the login could only read

**Found by** a model that read the code. No run had shown it.

**Cause.** Kafka's transactions leave gaps in offsets, and a topic whose settings could not be read counted as compacted.

**Fix.** The reader then reads the partition again. Compaction works from the start, and needs a later change of the row. So a key that is still there twice, or no later change, rules it out.

**Test.** `TopicReaderTest.aLossShowsThoughTheLoginMayNotAskWhetherTheTopicIsCompacted` and `compactionIsNoLossThoughTheLoginMayNotAsk`. It was not tried on a broker with ACLs.

**Cost.** One more read of the partition for each such loss.
