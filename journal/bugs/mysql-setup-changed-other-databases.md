# A MariaDB setup dropped the user's database

**Found by** a model tester of own ledgers. The setup began `CREATE OR REPLACE DATABASE bank; USE bank;`, and `doctor` ran the first statement as root before it refused the second. A ledger's trigger could write anywhere too. A model tester of the tools did the same harm with an unedited dump, and with names that had their database.

**Cause.** The guard was a list of statements, and everything else ran with the plan's login.

**Fix.** [A login with no other privileges](../confining-a-mysql-setup.md) runs the setup, and is the definer of what it makes.

**Cost.** A login with further privileges that cannot make another is refused. A superuser's setup can no longer make users or set global variables.

**Test.** `SharedMysqlIT`; `LedgersOnServers.aSuperusersSetupChangesNothingOutsideTheRun` and the two after it.
