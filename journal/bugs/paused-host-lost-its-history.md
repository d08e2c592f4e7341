# A host that stood still left right balances unsettled

Found by a model tester of the core. A worker node and its launcher were stopped for 25 s, and a sound run ended as `unsettled-read`.

**Cause.** The worker told of its last doubts only when it woke, and the audit had released their history by then.

**Fix.** Each worker's status says from which window its reads need history, and the leader keeps that history for 30 s after the worker falls silent.

**Test.** `BalanceGathererTest.aSuspicionThatIsToldOfLateKeepsTheHistoryFromBeforeItsRead`, and the worker that stands still in `MadeUpReadsSimulationTest`.

**Cost.** A store that cannot read its past keeps up to 30 s more history after a worker dies. A longer stop, or a change of leader during it, can still end so.
