# A ledger's trigger filled the user's real outbox

**Found by** a model tester of ledgers. The setup forgot to make `outbox`, so the name found `public.outbox`, which kept 600 made-up rows.

**Cause.** One trial payment was the only guard. It missed other styles, and any branch that its amount did not reach.

**Fix.** Accounts are opened and written only inside `SECURITY DEFINER` functions of [the ledger's role](../postgresql-ledger-role.md). The trial remains as an early refusal, and now also updates a balance.

**Test.** `LedgerRoleTest.aRareBranchOfALedgerWritesNowhereElse`, `CarelessPostgresIT`.

**Cost.** One more function call for each transfer with a setup. Where `PUBLIC`'s rights reach the user's tables, also one read of `pg_locks`.
