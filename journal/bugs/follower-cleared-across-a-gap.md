# A follower that was just as wrong was cleared

Found by a model tester of the core. A credit was misrouted in a gap of every copy's history. The finding blamed the members, and said nothing of the follower.

**Cause.** Its snapshot equalled the members', so it counted as examined. The check that failed, of the balances against the log, marked no window. Only members are read off the chain.

**Fix.** That check marks its window, and no copy with a gap before it counts as examined. The follower is listed as not examined.
The first try looked only at gaps since the copy's last snapshot, but that snapshot can itself lie after the gap.

**Test.** `GapSimulationTest.aFollowerIsNotClearedByEquallingTheMembersWrongSnapshots`.

**Left open at first.** On loaded cores the tester's case often ends as `history-lost` with no finding: in four runs of four with this fix, and one of two before it.
No check had failed when they closed, and the cause is not known. So only the simulation has shown the fix.

**Since fixed.** Balances were held against the log only at a snapshot that every copy had, and copies that keep dropping their past may never share one. Any copy's now serves.
The ledger check also waited at the gap for a copy that stayed silent; after lost history it waits 4 s. That the close ended too soon was a wrong guess.
The test is `GapSimulationTest.aFaultInAGapOfEveryCopyIsFoundThoughTheyHaveNoSnapshotInCommon`.
