# A dump with default privileges was refused

Found by a model tester of the change that confined setups. The output of `pg_dump --no-owner` failed with "must be member of role".

**Cause.** Even that dump names the owner in `ALTER DEFAULT PRIVILEGES FOR ROLE`, which the ledger's role may not run.

**Fix.** The statement is left out, like the others that name an owner.

**Test.** `LedgerRoleTest.aSuperusersMigrationsStillRun`. **Cost.** None.
