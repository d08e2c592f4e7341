# A login with CREATEROLE lost its grants in a setup

**Found by** a model tester of [the ledger's role](../postgresql-ledger-role.md). The setup could make no trusted extension, and read no table that the login was granted.

**Cause.** Such a login always made a role, and cannot pass on what it holds without the grant option.

**Fix.** A login that owns nothing of the user's is its own role, with or without `CREATEROLE`. Changes to roles can be rolled back, so a setup or transfer fails if its locks show one. That also stops a setup from changing its login's password, which release 18 allowed. A login that does need a role is told how to make it beforehand.

**Test.** `LedgerRoleTest.aLoginThatMayMakeRolesAndOwnsNothingKeepsItsGrantsAndChangesNoRole`, `Release18Test.aSetupLeavesItsLoginsPasswordAlone`.

**Cost.** With such a login, each transfer of a setup reads `pg_locks`.
