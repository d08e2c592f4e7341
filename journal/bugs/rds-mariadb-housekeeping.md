# The heartbeat of RDS for MariaDB made a sound run inconclusive

**Found by** a model tester who read other projects' filters for such statements. A real MariaDB stood in for the service, and logged their text.

**Cause.** A write that is logged as text ends the history, unless it cannot have reached the run's tables. Only a bare `INSERT` of numbers into the database `mysql` was known to be such a one. On MariaDB, RDS puts `SET STATEMENT` before its heartbeat, and also inserts and deletes rows with text.

**Fix.** Any `INSERT`, `UPDATE` or `DELETE` of one table in `mysql` is passed over if it has only constants, with or without that prefix.

**Cost.** None.

**Test.** `LoggedStatementTest.onlyConstantsForATableOfTheSystem...`.
