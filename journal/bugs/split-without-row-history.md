# With no row history, a split brain was blamed on the side that stayed

Recorded in the project's own journal (seed 9540007). With the leader killed soon after the split, 28 of 40 runs were wrong: `lost-history` or a missing marker on the sound copies, or too low a count.

**Cause.** A member has split off if it took a write after the others had gone on. Its own history shows that, and a store with none was given an empty one.
All that was left was the leader's memory of which transfers were recorded after which heartbeat.

**Fix.** Such a copy can be read at old positions. The history of its heartbeat, the markers and the stranded transfers' slots is worked out from reads, and used as on any other store. None of the 40 is wrong.
Handing the leader's memory on was considered, and is not needed.

**Test.** `OffChainSimulationTest.aSplitIsBlamedOnTheSideThatLeftWithNoRowHistoryThoughTheLeaderDies`.
