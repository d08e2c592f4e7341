# Hosts that started two minutes apart ended the run

**Found by** a model tester of fleets. The manual allows ten minutes. With a real store the first host gave up after 90 s; with the reference store all did, while the primary's host was still due.

**Cause.** The launchers waited ten minutes for a leader, but the leader gave the opening 90 s, in a fleet as on one machine.

**Fix.** The leader is told how long nodes may take to start, and in a fleet that is the ten minutes. Since [no node starts before a quorum is up](../run-identity.md), the first case no longer gets that far.
A fleet whose opening cannot finish now says so after ten minutes.

**Test.** `LateHostSimulationTest`.
