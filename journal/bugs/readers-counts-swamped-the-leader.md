# The readers' counts swamped a leader that was searching

**Found by** the simulation of 1,000 machines.

**How it showed.** With a third cut off and a commit skipped, the new leader's core was 78% busy during the close. The limit is 70%.

**Cause.** Every fifth answer to the leader carries all that its node knows of the reading, which had grown to 40 KB with two new counts. That was three quarters of the parts that the leader merged.

**Fix.** Those counts only help a run to pass, so in a large run a node that knows of a finding no longer sends them.

**Test.** `FleetSimulationTest`.

**Cost.** The count of rows checked in a failed fleet's report can lack the last second.
