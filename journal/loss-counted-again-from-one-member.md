# A loss was counted again from one member

Found by the simulation, after a change of timing: three transfers, "exact", where two were lost and the first member had skipped a third.

**Cause.** A later look met only that member at the newest heartbeat. It took over what the other copies had shown before, so it seemed as full as the right count, and was higher.

**Fix.** A count from fewer members does not replace an exact one.

**Test.** `RunSimulationTest.aCommitThatOneMemberSkippedIsNoPartOfALoss`, whose first seed showed it.
