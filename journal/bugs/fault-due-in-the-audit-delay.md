# With `audit_delay`, a fault that could never come was accepted

**Found** by a model tester of the core. The whole run was spent, and then it was inconclusive.

**Cause.** The check of a plan added the delay to the run's length, but the close drops the delay.

**Fix.** It no longer does. The check applies only to a plan that is about to run, so stored runs with such a fault still open.

**Test.** `PlanFileTest`.
