# A wrong read passed if the question about it failed

Found by a model tester of the verdict. A balance was read 1,000 too high. The store answered "collected" or "unavailable" to each question about that row, and the run passed.

**Cause.** Both ended as a count or a sentence, and neither bars a pass.

**Fix.** The [suspicion](../suspicions.md) stays open. That showed a second fault: after a legal failover a cold row "stays wrong" for ever, which only the minute's limit had hidden. The question now lists the history again, and ends if the change against which the row was held is gone.

**Test.** `SuspectsTest`, `ReadersTest.aFailoverThatTakesBackWhatHistoryListedLeavesNoSuspicionOpen`.

**Cost.** One more call for each question whose row stays wrong.
