# A heartbeat that a restore took was blamed on one copy

Found by seed 9600645 of the simulated losses. Three copies were read before a restore, and one after it. That one got a `missing-commit` of its own, proven first, for a heartbeat that all had lost.

**Cause.** A loss is placed at its first transfer, and the heartbeat came before that.

**Fix.** A fence or heartbeat that one copy lacks after the last surviving heartbeat is an effect of the loss.

**Test.** `RunSimulationTest.aCopyThatIsReadAfterARestoreIsNotBlamedForTheLostHeartbeat`.
