# A run passed with no read of a single row under load

Found by a model tester of the verdict. A copy refused every such read from the first transfer on.

**Cause.** A pass needed five answers, and those of the idle bank counted.

**Fix.** Each area counts the time for which it answered under load, and a pass needs a quarter of the duration. The load goes on until that is so. It also pauses while no node asks, and commits that a reader has no room for now lower it. Pausing for a copy that does not answer was rejected: a copy that is down looks the same, and faults would then strike an idle store.

**Test.** `ReadersTest.onlyAnswersUnderLoadCountTowardsAPass`, `ReadSimulationTest`, `ReaderWatchTest`.

**Cost.** If a copy is away for over three quarters of a run, the load lasts longer, by up to `max_pause`.
