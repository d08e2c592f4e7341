# A changed repeat passed while the reader was behind

**Found by** a model tester of the followers. A record came again with 1,000,000 more while the reader was paused.

**Cause.** A repeat was compared only if its commit had been given when it was read. A reader that had started again knew the names of earlier commits, but not their rows.

**Fix.** Every copy waits in its partition, and is compared when it leaves. A new reader reads the rows of the remembered commits again. A changed repeat also bars a pass by itself, since the audit need not notice a changed marker.

**Test.** `TopicReaderTest.aChangedRepeatIsGivenAfterItsOriginal`.

**Cost.** A restart reads the rows of up to 32,768 commits again, and keeps 16 bytes for each. The bookmark has two more fields.
