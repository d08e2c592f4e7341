# GTIDs that were only declared moved every position

- **Found by** a model tester of MySQL and MariaDB.
- **How it showed.** Three GTIDs were added to `gtid_purged`, the binlog rotated, and a sound store could fail.
- **Cause.** Today's `gtid_purged` was counted before every file, so positions that were already known came to mean other commits.
- **Fix.** Unlogged GTIDs count only if they are of [the run's start](../notes-of-the-start.md), or came with a copy of the run's rows.
- **Test.** `gtidsThatAreOnlyDeclaredPurgedMoveNoPosition`, `StartingCommitsTest`.
- **Cost.** One more query for each look at a MySQL member's position.

## After a copy, and with many sources

The start cannot tell what a clone in mid-run brought from what was declared after it. `Unlogged` takes that from the member's `clone_status`, unless the binlog begins further on, as after a later dump. With no such record it goes by this process's earlier look at the same binlog.
With some 20 origins the note did not fit, and was left out. It now keeps the source's own and as many others as fit.

**Still open.** A dump leaves no record, so a process that starts after both the dump and the declaration counts the declared GTIDs. `StartingCommitsTest.soDoesANewProcess` shows it.

In six real runs with a killed auditor, five passed, as the audit finds its heartbeats again under a new history token. One, in which a restarted auditor read beside two that had seen the member before, was `unexplained`. None was accused.

| considered for that | why not |
|---|---|
| count only the members' origins | a wiped member gets a new one, and an errant GTID has a member's |
| ask the other members what they logged | the positions would depend on who answers |
| forget the earlier look, so that all processes agree | every declaration would then renumber commits under reads that are in flight, with no restart |
| count each such GTID so heavily that the two numberings cannot meet | positions would overflow, or fall by as much at the next clone |
| let an auditor write what it saw into the store | not built; it would also mend [a reset whose first file is purged](mariadb-reset-was-a-loss.md) |
