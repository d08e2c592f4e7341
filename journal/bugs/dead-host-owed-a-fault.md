# A fleet passed with a fault that a dead host never applied

**Found** by a model tester of fleets. One host died for good with a pause to end, and a kill of its auditor still to come.

**Cause.** A fault counted as applied once any host had applied its share, and only faults with an undo command had to be ended.

**Fix.** Every host draws the same schedule, so `HostShares` draws it once more for the verdict, and wants word of each node. A host that rejoins writes down the shares that it came too late for, which tells it from one that is gone.
Hosts pass on the first application of each fault and the latest 64; a host that is gone for good misses those too.

**Test.** `DuesTest`.

**A bug of the fix.** A model tester of it had a recurring command that took longer than its period. The recurrences that were still in line at the end counted as a dead host's, so a sound fleet was inconclusive. A live host now writes those down as skipped too.
