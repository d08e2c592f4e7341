# A loss was counted again from one member

Found by the simulation, after a change of timing: three transfers, "exact", where two were lost and the first member had skipped a third.

**Cause.** A later look met only that member at the newest heartbeat. It took over what the other copies had shown before, so it seemed as full as the right count, and was higher.

**Fix.** A count from fewer members does not replace an exact one.

**Test.** `RunSimulationTest.aCommitThatOneMemberSkippedIsNoPartOfALoss`, whose first seed showed it.

**Later.** That rule dropped the whole of the later look. A sweep of 200 runs with two bugs had one in which the follower alone was counted, and then only the three others answered: the loss was blamed on the follower alone.
The earlier count now stands, with the slots of both looks. `LossSeenInTurnsSimulationTest`.
