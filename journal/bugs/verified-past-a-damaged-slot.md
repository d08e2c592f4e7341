# `verified_through` went past a damaged receipt

**Found by** a model tester of the fixes. A receipt was deleted at rest. The run failed rightly, with bounds, but `verified_through` for that copy lay 10 s beyond them.

**Cause.** That figure goes by the windows that passed. Not every snapshot reads the slots, and the [check of slots](member-receipts-damaged-at-rest.md) marks no window as failed.

**Fix.** `RunState` takes the figure of a copy with a `damaged-row` back to that finding's `good_through`. Marking the window would not do, as the damage can be older than it.

It later turned out that a deleted receipt which is written again is called a `wrong-read`, so every kind of finding now does that.

**Test.** `DamagedSlotsSimulationTest`.

Doing that for every kind went too far. A lost marker's lower bound is only a heartbeat's floor, and a run claimed it for a moment, though no snapshot was taken there.
Any finding but those two now withdraws the claim, as one that names a commit does (`RunStateTest`).
