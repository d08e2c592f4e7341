# A Kafka record that is lost at the very end

It was a known issue, from the model that wrote the reader. The run is inconclusive, and its reason names the commit that lacks rows.

**No observer could know more.** Kafka orders records only within a partition. A topic that has lost a partition's last record holds the same bytes as one whose producer is still retrying it, whatever the other partitions have.
Further writes at the close would push that record out of doubt, and leave the last of their own in it. A timeout would accuse a sound, slow pipeline.

So it is a limit in the manual. The test that had been expected to fail asked for the commit to be given as short. `TopicReaderTest` now sends the same records, and then the missing one, which must complete the commit.
