# Late legs got a second entry, and a swap a number with no owner

Found by seeds 9600668 and 9601773 of the simulated bugs. A late leg shared its position with the next torn commit, and the two looked like a misplaced leg.
That is now a repeat, if each wrong row that the step wrote was wrong before. Test: `RunSimulationTest.aLateLegBesideTheNextTornCommitIsNoSecondEntry`.

Seed 9600238 of the absent copies named a swap by a copy's own position, and did not say so. It read as a later, innocent version. The summary now says whose number it is, and the seed is played in every build.
