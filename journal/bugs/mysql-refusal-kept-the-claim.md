# A run that MySQL refused for a foreign key blocked all later runs

**Found by** a model tester of MySQL.

**Cause.** Only MariaDB's error for a table that another refers to was known. MySQL's ended the claim before it was released.

**Fix.** One method drops or empties a table for runs and setups alike, and knows all three errors.

**Test.** `LedgersOnServers.aForeignKeyThatTheLoginCannotSeeRefusesRunsOnlyWhileItIsThere`.
