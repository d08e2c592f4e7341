# A Kafka reader could not restart after old commits had expired

Found by a model tester of the stores. A sound run was inconclusive.

**Cause.** A reader goes back 32,768 commits to know their repeats, and asked for those offsets whether or not they were kept.

**Fix.** It begins where the topic does, and its bookmark says which commits were given.

**Test.** `TopicReaderTest.aReaderStartsAgainAfterOldCommitsHaveExpiredAndStillKnowsTheirRepeats`.

**Cost.** A repeat of an expired commit is not compared with its original.
