# GTIDs that were only declared moved every position

- **Found by** a model tester of MySQL and MariaDB.
- **How it showed.** Three GTIDs were added to `gtid_purged`, the binlog rotated, and a sound store could fail.
- **Cause.** Today's `gtid_purged` was counted before every file, so positions that were already known came to mean other commits.
- **Fix.** Unlogged GTIDs count only if they are of [the run's start](../notes-of-the-start.md), or came with a copy of the run's rows. Those that are declared after such a copy still count.
- **Test.** `gtidsThatAreOnlyDeclaredPurgedMoveNoPosition`, `StartingCommitsTest`.
- **Cost.** One more query for each look at a MySQL member's position.
