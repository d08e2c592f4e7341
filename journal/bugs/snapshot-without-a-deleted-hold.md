# The sound reference store failed with holds and no old reads

**Found by** a model tester of the core.

**How it showed.** With `old_reads = false` and `load.holds = 1.0`, the run failed as `wrong-read` of a hold within 26,000 commits.

**Cause.** Every other snapshot of the primary leaves out one commit. It did so by replacing the values of the rows that a scan returned, so a hold which that commit had deleted was not put back. The audit was right to object.

**Fix.** A scan puts such rows back, in key order.

**Test.** `ModesTest.aSnapshotThatLeavesOutADeleteStillHasItsRows`.

**Cost.** None that can be measured.
