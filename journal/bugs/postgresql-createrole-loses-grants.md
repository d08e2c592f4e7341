# A login with CREATEROLE lost its grants in a setup

**Found by** a model tester of [the ledger's role](../postgresql-ledger-role.md). The setup could make no trusted extension, and read no table that the login was granted.

**Cause.** Such a login always made a role, and cannot pass on what it holds without the grant option.

**Fix.** At first a login that owned nothing of the user's became its own role. That let a setup [drop a slot](postgresql-setup-drops-a-slot.md), which is worse. Such a login now uses `ledgerwatch_ledger` if it has it, and the refusal says to grant that role what is needed.

**Test.** `LedgerRoleTest.aLoginThatMayMakeRolesUsesTheStandingOneWithItsGrantsAndChangesNoRole`, `Release18Test.aSetupLeavesItsLoginsPasswordAlone`.

**Cost.** An upgrade step.
