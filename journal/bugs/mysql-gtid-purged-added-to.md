# GTIDs that were only declared moved every position

- **Found by** a model tester of MySQL and MariaDB.
- **How it showed.** Three GTIDs were added to `gtid_purged`, the binlog rotated, and a sound store could fail.
- **Cause.** Today's `gtid_purged` was counted before every file, so positions that were already known came to mean other commits.
- **Fix.** Unlogged GTIDs count only if they are of [the run's start](../notes-of-the-start.md), or came with a copy of the run's rows.
- **Test.** `gtidsThatAreOnlyDeclaredPurgedMoveNoPosition`, `StartingCommitsTest`.
- **Cost.** One more query for each look at a MySQL member's position.

## After a copy, and with many sources

The start cannot tell what a clone in mid-run brought from what was declared after it. `Unlogged` takes that from the member's `clone_status`, unless the binlog begins further on, as after a later dump.
With some 20 origins the note did not fit, and was left out. It now keeps the source's own and as many others as fit.

## After a dump

A dump leaves no record. At first each process went by its own earlier look at the binlog, so one that started after both the dump and the declaration counted the declared GTIDs, and the others did not. Of six real runs with a killed auditor, five passed, as the audit finds its heartbeats again under a new history token. The one in which two numberings were in use at once was `unexplained`.

Now there is one numbering, in which all such GTIDs count, and a process may only refuse it. It refuses if it has seen the set grow before the same binlog, or if an origin is unknown to the run's start and to every binlog that answers. The test is by origin and not by number: after a whole cluster is restored from a dump, no binlog lists the restored commits, and that loss must still be reported. So a new process counts declared numbers of a known origin, under a new history token. `StartingCommitsTest` has the refusals. The cost is that such a declaration makes the run inconclusive even if no auditor restarts.

| considered for that | why not |
|---|---|
| count only the members' origins | a wiped member gets a new one, and an errant GTID has a member's |
| count just those that other members logged | the positions would depend on who answers |
| forget the earlier look, so that all processes agree | every declaration would then renumber commits under reads that are in flight, with no restart |
| count each such GTID so heavily that the two numberings cannot meet | positions would overflow, or fall by as much at the next clone |
| let an auditor write what it saw into the store | not built; it would also mend [a reset whose first file is purged](mariadb-reset-was-a-loss.md) |

## Declared numbers of a known origin, and a restart

A process that starts after such a declaration counts the declared GTIDs, so the member's commits get new versions. We expected that to accuse a sound store, and staged it on MySQL 8.4.2. Each run loaded a member with `mysqldump`, and then declared GTIDs of the first source on that member.

| member | GTIDs | restarted afterwards | verdict |
|---|---|---|---|
| the replica | 3 | the only auditor | inconclusive, as the worker node still refused; one read also stayed unsettled |
| the replica | 3, and 500 | the auditor and the worker node | pass, both times |
| the replica | 30, and 3 | three auditors and the worker node, one after another | pass, both times |
| the replica, promoted before the declaration | 30 | the auditor and the worker node | pass |
| the only server | 30 | the auditor and the worker node | inconclusive, as the reload took unread history with it |

No run had a finding. A MySQL member's history token is the count of GTIDs that came before its binlog, so new versions always come with a new token. The audit then treats the member as rebuilt, and finds its heartbeats again. A process that knew the old versions refuses the member, also for changes that it has cached, so it cannot mix the two numberings.

`gtidsThatAreDeclaredAfterADumpNeverGiveOneHistoryTwoNumberings` holds both properties on real servers. It fails if the token is made constant, and if the refusal is taken out.

We also considered testing by number wherever another member's binlog goes back to the run's start. It was not built, since it would have turned the five passes into inconclusive runs.
