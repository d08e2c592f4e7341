# `shrink --time 1s` ran for 162 s

**Found** by a model tester of the operator's tools.

**Cause.** The time counted only once a try had failed, and only between plans.

**Fix.** No try but the first starts after it.

**Test.** `StoredRunIT.aShrinkWhoseFailureDoesNotComeAgainEndsAtItsTime`.
