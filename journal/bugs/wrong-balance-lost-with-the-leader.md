# A wrong balance passed if the lead auditor died

Found by a model tester of the verdict. A copy with no old reads gave a balance that was 1,000 too high. The leader was killed half a second later, and the run passed.

**Cause.** A reader sent each change of a balance once. The leader kept it in memory until its window was verified, seconds later.

**Fix.** The leader judges a change as soon as its history is read, and one that history lacks becomes a [suspicion](../suspicions.md) in the facts. Readers keep each change, on disk too, until it is verified, and send it to every new leader.

**Test.** `WrongAnswerSimulationTest`, `ReadAuditTest`, `ChangeFileTest`.

**Cost.** Each change is sent twice, and appended to a file: up to 300 lines a second for a copy with one partition.
