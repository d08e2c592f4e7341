# The break at a Galera node's crash hid commits

**Found by** nobody in a run: it was recorded in [the project's own journal](../galera-binlog.md). A model developer then read which commits were really left out.

**How it showed.** The window of a crash gets the commit check, but not at the break's own position. That hid the first commit after the crash, with any damage that it overwrote.
It also hid every commit made with `wsrep_on = OFF` since the last one of the cluster. In the one real try such a commit was still found, as a copy that stands still is asked for its mishaps. But a pass did not wait for that answer.

**Fix.** The break waits for the first commit that writes no balance and no receipt, which is the next heartbeat at the latest. A local commit in a break is charged to the stretch after it.

**What the binlog cannot give.** Galera's recovery may commit transactions that the binlog lacks, and drop some that it has. So that window's commits are not counted against the log's or another node's.
The next snapshot does that, and a skipped or doubled transfer cannot heal without a commit that is wrong in itself.

**Tests.** `CommitReaderTest.numbersThatRunOnAcrossACrashAreABreakThatHidesNoBalance` and `aCommitOutsideTheClusterIsNotLostInTheBreakThatFollowsIt`.
