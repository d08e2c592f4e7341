# A worker's power loss made a sound run inconclusive

Found by a model tester of the core. After the plan's own `power-loss` on a worker node, the run ended as `unsettled-read`, and said that a file could not be read. The file was whole.

**Cause.** The launcher reads each node's suspicions five times a second, also while that node's disk has no power. Any error of such a read became a suspicion that nothing can clear.

**Fix.** A live run leaves a file that it cannot read for its next look. A file that is still unreadable when its node starts, or when the run ends, bars a pass as before.

**Test.** `SurvivorsTest`.

**Cost.** None.
