# Under overload the rate dipped below a third of what the audit could carry

**Recorded** in [the journal of the pace](../pace.md), as 1 of 360 simulated overloads. It turned CI red once other changes had redrawn the seeds: a dip to 188, where 200 is allowed.

## The cause

A stage with a long queue allowed half of its throughput, and took that for at least 0.7 of its peak. So the deepest cut was 0.35 of a peak that fades between steps, which left no slack.

## The fix

It allows 0.56. Dips went from 3 of 96 seeds to none.

The first guess was the new scans of slots. Leaving them out under overload only moved the failures to other seeds, and the build before them failed 2 of 120. A share of 0.8 of the peak gave more long backlogs.

## What is left

About 1 in 100 overloads had a backlog of over 5 s for a moment. That was [fixed later](../fast-start.md#the-long-backlogs).

## Test

`PaceSimulationTest.tenTimesTooMuchLoadLowersTheRateAndNothingElse`, unchanged.
