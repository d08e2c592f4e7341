# A slow snapshot was timed as 0 s

**Found by** a model tester of the core, in two of eight runs on busy cores.

**How it showed.** The facts had an opening scan of 0 s for a reading of 20 s. The run gave no warning, the next snapshot was read whole, and a damaged row was reported after 38.9 s.

**Cause.** A reading was timed with `Activity`, which is made for the pace. It says for how long a copy's calls have been open with no rest and no refusal.
So the time fell to 0 if the leader's loop took over 20 ms from the last answer to the code that asked, or if one call was refused near the end.

**Fix.** Each reading has a `ServedTime` of its own: the time in which some call was open that was then answered. A copy's absence is still left out. Nothing depends on when the figure is asked for.
The time that a call waits for its turn at the auditors now counts, since damage waits through it too.

**Cost.** A few objects for each reading.

**Tests.** `ServedTimeTest`, and `SlowScanSimulationTest.oneRefusalNearItsEndDoesNotMakeASlowReadingSeemQuick`, which gave no warning before.
