# A slow replay on an ordered follower was a wrong read

**Found** by a model tester of the followers. A sound pipeline sent its last 7 s again, in order, while the audit was 5 s behind. The run failed with a `wrong-read`, three times of three.

**Cause.** In a replay the heartbeat goes back, and the rows that the replay has yet to reach keep their newest values. `RowByRowReads` explained a row only by the store's changes
up to two heartbeats after the one shown.

**Fix.** Before a row is given up on, it is held against all of the store's changes since the position. That is done only then, as a follower may lag by minutes of history.

**Test.** `BorrowedHistoryTest.aRowThatASlowReplayHasYetToReachIsNotWrong`.
