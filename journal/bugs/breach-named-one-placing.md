# Write skew named only one of its two placings

Found by the simulation, when more reads changed its schedules. The commit was right, and the entry lacked the transfer that had placed the other hold.

**Cause.** That placing lay before the last snapshot, from which the check knows only which holds exist.

**Fix.** The lead auditor remembers the last operation on each hold. After a change of leader the earlier placing can still be missing.

**Test.** `OperationSimulationTest.writeSkewIsNamedAtTheCommitThatBrokeTheLimit`, seed 13.

**Cost.** None.
