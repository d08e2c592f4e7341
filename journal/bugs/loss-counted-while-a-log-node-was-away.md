# A loss got no commit, because the run ended while a log node was restarting

Found by the simulation, when more reads changed its schedules. One log node had been wiped and another was down for 4.5 s as the run closed. The count of the loss was a lower bound, and its first commit was not named.

**Cause.** The node that was down had records which the others had passed over. The last count was tried twice within a second, and then taken as final.

**Fix.** Once every stream is closed, a count that is not exact waits up to 5 s for a log node that is away.

**Test.** `RunSimulationTest.aStoreThatGoesBackFailsWithWhatItLost`, seed 21.

**Cost.** Such a run ends up to 5 s later. A node that stays away for longer still leaves bounds.
