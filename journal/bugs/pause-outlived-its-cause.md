# A pause never ended where the workers' word was late

Found by the simulation of a fleet, in CI. A sound run was `too-little-reading`, though its readers had read all along.

**Cause.** The time since the workers' last word counted as a pause if it overlapped the last one. With word that was always 800 ms late, the pause moved along with the run. Readers count no time in a pause.

**Fix.** A pause's reason lapses once a later commit is told of.

**Test.** `PauseFinderTest.aPauseEndsThoughTheWorkersWordIsAlwaysLate`.

**Cost.** None.
