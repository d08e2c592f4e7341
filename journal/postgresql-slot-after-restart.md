# A restart soon after a kill left the run's slot for ever

Recorded in the project's own manual. The guard waited 20 s before it dropped a killed run's slot, and a restart in that time ended the guard.

A slot that is always temporary would not survive the crashes that a run is there to test. So the guard parks it: once no session of the run is
left, it swaps the slot for a temporary copy, and swaps back if the run returns. A restart then leaves nothing.

The cost: a run that has lost all its connections to the primary, which then restarts with no failover, has lost its history, and is inconclusive.
What remains is a run that is killed while the server is down, or in the guard's first 3 s: nothing of the run is then left to act.

Test: `UpkeepTest.aRunThatIsAwayHasOnlyATemporarySlotAndLosesNothingIfItReturns`. What remains is shown by `aRunThatGoesWhileItsGuardIsGoneLeavesNoSlot`,
which is expected to fail.
