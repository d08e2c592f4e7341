# A wrong read was lost with the node that saw it

Found by a model tester of the verdict and one of the core. A worker or an auditor was given a wrong row, and was then paused, or killed and restarted. The run passed.

**Cause.** Questions and proofs were only in memory. The leader dropped a doubt whose history was gone, or whose one call for it failed.

**Fix.** Each node writes its [suspicions](../suspicions.md) to its disk before it asks anything, and its launcher passes them on. The leader asks too. A doubt that cannot be judged stays open.

**Test.** `WrongAnswerSimulationTest`, `DoubtAuditTest`, `SuspicionsTest`.

**Cost.** Two small writes, not synced, for each suspicion. A new file in data folders, a new part of the facts, and new fields in calls between nodes.
