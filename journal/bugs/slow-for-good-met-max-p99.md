# A store that stayed slow after any fault met `max_p99`

**Found** by a model tester of the operator's tools. An auditor was killed for a second, and the store then took 800 ms for each commit until the end.

**Cause.** Answers during a recovery are left out, and a recovery that never came lasted for the rest of the run.

**Fix.** Where the rate never comes back, or the fault hit only harness nodes, answers count again a few seconds after transfers commit.

**Test.** `RecoveryTest.aStoreThatStaysSlowAfterAFaultMissesItsLatency` and `aFaultOfTheHarnessExcusesNoLongSlowness`.
