# Write skew was never reported while a log group had no quorum

**Found by** a model tester of the core.

**How it showed.** Three of eleven nodes were killed just after the strike. The limits stayed unchecked, and the run was inconclusive.

**Cause.** The check waited for the check against the intent log, though it reads only history and snapshots.

**Fix.** It finds a breach without the log, and gives the log 5 s to explain it as a lost void.

**Test.** `BugPairsSimulationTest.writeSkewIsReportedWhileALogGroupHasNoQuorum`.

**Cost.** With no quorum, a store that loses a void everywhere and then places the other hold is reported for the broken limit first. Both holds do then exist.
