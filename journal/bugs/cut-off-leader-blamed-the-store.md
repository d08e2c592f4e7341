# Faults of the harness alone gave an outage by the store

**Found** by a model tester of the core, against the store's own record. The lead auditor was cut off and the workers were paused. The report had an outage of 7.6 s by the store, and exited 4.

**Cause.** A leader's failed heartbeats count as tries, so that an outage has a cause while no worker runs. One that is cut off cannot tell that from a store that is down, and the launcher excused only cuts of workers.

**Fix.** `OutageBook` also gives the harness the time in which every worker was stopped while a harness node was cut off.

**Left.** A cut that the plan did not make is unknown to the launcher, here as for workers.

**Test.** `RecoveryTest.norAreTheHeartbeatsOfALeaderThatWasCutOffWhileTheWorkersStoodStill`.
