# A restarted reader doubted records from before the run

**Found** by a model tester of the [changed repeat's fix](kafka-changed-repeat.md), which had caused it. A sound run ended inconclusive.

**Cause.** After a restart the reader goes back over old records, to compare repeats with them. Its partitions already counted as being in the run, so junk from before the run raised a doubt.

**Fix.** A record that an earlier reader has dealt with raises none.

**Test.** `TopicReaderTest.whatCameBeforeTheRunIsNotDoubtedAfterARestart`.
