# `shrink` tried another plan than the run's

**Found** by a model tester of the operator's tools. It said that a plan which failed every time did not fail again.

**Cause.** The first try put all timed faults ahead of those with an `after`, so `after = "previous"` followed another fault.

**Fix.** Down to the last chained fault that the run reached, faults keep their places and their recurrence.

**Test.** `PlansTest.aFaultStillFollowsTheOneAboveItInTheFirstTryOfAShrink`.
