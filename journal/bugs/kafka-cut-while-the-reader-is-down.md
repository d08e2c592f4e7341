# A partition was cut while its reader was down, and a later commit was named

**Found by** a model tester of the stores. The broker lost its tail, and the topic grew past the bookmark.

**Cause.** The reader went on at a bare offset, which now held another record.

**Fix.** Before it shows commits to the audit, the reader saves the offset, epoch and hash of each partition's last record. The next one checks them first. The bookmark would not do, as it can be older than what was verified. A reader with an empty disk does not convict on rows that are missing exactly at a change of leader. It still cannot tell a topic that was made anew, or a cut that took only whole commits.

**Test.** `TopicReaderTest.aPartitionThatWasCutAndHasGrownAgainIsRefused`, and the three tests after it.

**Cost.** A small file is replaced, unsynced, for each batch.
