# The planner ran a setup's function as the login

**Found by** a model tester of [the ledger's role](../postgresql-ledger-role.md). A function that was wrongly `IMMUTABLE`, in an index's predicate, emptied a user's table and dropped a slot.

**Cause.** The planner folds such calls with the rights of whoever plans, and the login reads the accounts.

**Fix.** Each function of the setup's on which an index, constraint, statistic or policy depends becomes a `SECURITY DEFINER`. To refuse them would refuse sound partial indexes. A function that the user made before the run cannot be altered, so a table that calls one is [refused](../checks-run-as-the-role.md).

**Test.** `LedgerRoleTest.norDoesAFunctionThatThePlannerCalls`.

**Cost.** Those functions are no longer inlined.
