# A fleet passed without the faults of a lost host

**Found** by a model tester of fleets, in two forms. After an outage of 25 s, nobody owed the last 25 s of faults. And a first host that died after one of six failovers left a pass.

**Cause.** The schedule goes by the run's time, and `HostShares` was given the time under load. A recurring fault of the first host was owed only if it had a command to end it.

**Fix.** `Dues` takes the run's clock, and no longer a number that each of three callers chose. Faults are owed up to the last commit, less the time in which every host was down. The first host owes every recurring fault of the user's cluster.

**Test.** `DuesTest`.
