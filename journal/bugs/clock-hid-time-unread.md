# A clock fault made the longest time unread too low

Found by a model tester of the core. A replica was paused for 12 s while the harness's clocks were set back by 11 s, and the report gave 1.4 s as an upper bound.

**Cause.** Readers dated their answers by the wall clock.

**Fix.** They use the run's own time, which nodes pass on to each other and carry forward by their monotonic clocks.

**Test.** `ReadSimulationTest.loadGoesOnUntilACopyThatWasDownForAllOfItHasBeenRead`. **Cost.** None.
