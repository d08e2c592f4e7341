# An online swap failed every transfer of a ledger

Found by a model tester of the change that confined setups. While `pg_repack` worked on the accounts, the report blamed the store for an outage.

**Cause.** The guard against writes outside the run took the writes of the tool's trigger for the ledger's.

**Fix.** While a table of the run's has another role's `SECURITY DEFINER` trigger that the setup did not make, the guard passes over that function's schema. Switching the whole guard off would have let the ledger write anywhere. A later trigger that writes in yet another schema still fails transfers.

**Test.** `LedgerRoleTest.aTriggerThatIsAddedLaterWritesInItsOwnSchema`. **Cost.** That schema is not guarded meanwhile.
