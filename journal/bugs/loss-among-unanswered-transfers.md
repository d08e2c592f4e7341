# A loss among unanswered transfers was called exact

Found by a model tester, with lost replies and then a restore: 1,153 transfers, "exact", where the store had lost 1,158.

**Cause.** A transfer with no reply is counted if a fence settled it as committed before the loss. One that was still in doubt is fenced afterwards, on a slot
that has gone back, and ends as aborted. The count then held most of the unanswered commits, and not all.

**Fix.** No reply, slot or later history has the rest, so they cannot be counted. If any lost transfer was settled as committed, and any unverified one was fenced, the figures are lower bounds.
A loss of acknowledged transfers alone is still exact: that is what it counts, and a store may take back commits of which nobody was told.
Calling every loss with a fenced transfer a bound was considered, and would have left no crash under load with an exact count.

**Tests.** `FirstCommitSimulationTest.aLossAmongUnansweredCommitsIsExactOnlyIfItCountsThemAll`. `LossSchedule` now demands the settled commits, and the tests on etcd and MongoDB allow no slack.
