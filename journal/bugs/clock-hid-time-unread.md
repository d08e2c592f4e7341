# A clock fault made the longest time unread too low

Found by a model tester of the core. A replica was paused for 12 s while the harness's clocks were set back by 11 s, and the report gave 1.4 s as an upper bound.

**Cause.** Readers dated their answers by the wall clock.

**Fix.** They use the run's own time, which nodes pass on to each other and carry forward by their monotonic clocks.

**Test.** `ReadSimulationTest.loadGoesOnUntilACopyThatWasDownForAllOfItHasBeenRead`. **Cost.** None.

**The first fix had a bug of its own.** After the whole harness lost power, readers went on from the time on their disks, so 9.3 s unread were given as 8.5. The promise check's scenario `harness-loses-power` showed it. An answer is now dated only once the time is known to be current.
