# Damage at rest got bounds that began after it

**Found by** a model's sweep of the simulation with little room for a search. A row that rotted at version 247 was given as right through 350.

**Cause.** The history of the accounts around the row did not fit into one answer, so the search fell back on another copy's snapshot at the same heartbeat. That shows the right value, and was taken for the time until which this copy had it. Only after a gap was that corrected.

**Fix.** A range whose rows cannot be had is cut again, down to one account. And whenever another member's snapshot is the base, the bounds begin at the row's last change or the copy's last snapshot.

**Test.** `SearchCapSimulationTest`, which failed in both seeds before. It has not been shown on real processes.
