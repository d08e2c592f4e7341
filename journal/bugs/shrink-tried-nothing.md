# `shrink` tried no plan, and said that none failed

**Found** by a model tester of the operator's tools, with a recurring fault from which the store recovered slowly.

**Cause.** `shrink` writes out each recurrence. Pauses stop the clock of load but not that of faults, so the late ones lay beyond `duration`, and the plan was refused. Both of its first plans were made so.

**Fix.** The cut plan lasts until its last fault, and the second plan is the run's own.

**Test.** `PlansTest.recurrencesThatCameInPausesBeyondTheDurationMakeAValidPlan`.
