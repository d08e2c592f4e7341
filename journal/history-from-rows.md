# A history made of ordinary rows

## The problem

The SQL adapters read the WAL or the binlog. That takes rights which managed services withhold, one address for each member, and thousands of lines for each new database. The audit, though, needs only a list of changes by position, and snapshots. So the adapter `sql` makes that list out of rows that the transactions insert themselves.

## Options for giving commits their positions

1. **Clocks in the rows, ordered by (clock, id).** A transfer between cold accounts sorts before earlier ones between hot accounts. That breaks the rule that a commit's position is no lower than that of any commit which was acknowledged before it was sent.
2. **A separate sealer that numbers an outbox.** A trial on Apache Ignite gave true verdicts, but blamed a lost update on its victim. A failover can also come between the sealer's work and the heartbeat.
3. **Journal rows that stay in place, and a cut that lists their ids as ranges.** A trial on PostgreSQL 15 named an asynchronous failover's loss and lost updates exactly. But every id that is not visible yet is a hole, which later cuts must carry and something must finally plug with an empty row that may never be trimmed. It needs dense ids, so it cannot serve a store whose ids come from a clock or step by the number of nodes. Readers also need a cache, as they fetch one row for each commit and key range.
4. **The heartbeat moves the rows.** It reads the journal in the order of the ids, deletes what it read, and inserts the bodies as one cut row for each 256 commits. This was chosen.

With the fourth, the journal holds exactly the commits that have no position, so there are no holes, and a replica's snapshot finds what to undo by reading the whole table. Ids only have to rise. A store with no global sequence can therefore take them from a clock, and would change only the order within a cut. Trimming is one `DELETE`, and a lost cut shows as a gap in the positions.

The price is that each body is written twice, and that a heartbeat's work grows with the rate, until [a backlog is moved in parts](bugs/journal-backlog.md). The third option was not built again, so the two were not timed side by side.

## Four traps, each with a test

The trial of the third option met these only in runs, and `doctor` passed the first three.

| trap | what the adapter does | test |
|---|---|---|
| A standby can show a commit long before the primary does, and so before its cut. A raw snapshot then gave a false `wrong-read`. | It undoes the commits with no position on every reader. | `JournalOnServers.aReplicasSnapshotLacks...` |
| Undoing them on a writer hid a split brain. | A writer's snapshot is raw. | `JournalOnServers.aWritersSnapshotShows...` |
| Old reads that the adapter made up put damage before the time at which it was done. | It has no old reads. | `JournalRunsIT.aBalanceThatIsChangedByHand...` |
| With the balance that was read as the before image, a lost update was blamed on its victim. | It locks and reads the row again just before it writes. | `JournalOnServers.aLostUpdateIsListed...` |

## Smaller decisions

- **Balances are read back.** At first the journal had the balance that was sent. With a trigger that dropped one leg on MySQL 8.0, the run then failed as `undone-commit`, named no transfer, and said that the row "later went back", which it had not. So each write of a balance is followed by a read, at the price of one more round trip for each leg. The style `relative` still works out the old balance from the new one, because a lock beforehand would remove the race that this style tests.
- **No list of errors.** A failure before `COMMIT` is a refusal once the transaction is rolled back. MySQL keeps a transaction open after a lock's timeout, and some drivers commit on `close`, so a connection that cannot roll back is aborted.
- **Journal rows are deleted one id at a time,** in a batch. InnoDB would make a range, or a list that it answers by a scan, wait for rows that are not committed yet.
- **Nothing chooses the journal but the option,** because a nightly job whose login loses a right would otherwise pass with fewer checks. On MySQL and MariaDB the option chooses a second adapter of the same kind (`AdapterVariant`).
- **A dialect is tried at each claim.** Ids that sessions draw from caches of their own, or a snapshot that moves, would look like faults of the database.

## Triggers on PostgreSQL

At first PostgreSQL used the general writer too, with about seven round trips for each transfer. It had no ingredients, pooler, setup or checks, and each would have been written twice. Now row triggers keep the journal under the usual adapter, which only lacks its slot. A commit's id is the highest of its rows', so no deferred trigger is needed. Nested triggers can list one row's changes out of order, so they are netted by which value is left more often than it is reached. MySQL keeps the general writer, since a trigger there needs more rights once the binlog is on.

In one run of 20 minutes on each, the tables kept the size that their busiest moment had given them. That came in the eighth minute, when the machine was starved and the audit fell behind.

| kilobytes of the journal, and of the cuts | minute 5 | minute 10 | the end | transfers |
|---|---|---|---|---|
| PostgreSQL 12.3 | 768, 464 | 1,792, 1,536 | 1,840, 1,168 | 446,560 |
| MySQL 8.0.29 | 176, 288 | 272, 9,216 | 272, 9,216 | 142,500 |

## A worker node that ran out of memory

With batches at top speed, a worker node crashed. Each worker node reads its own receipts on every standby ten times a second, and each such read fetched the whole journal in order to undo what has no position. The later a heartbeat was, the more each read held, and the later the next heartbeat became. Now the server picks the wanted rows, and a read that would still hold 50,000 changes fails like a read of a busy copy. The same plan then passed with 36,469 verified a second, in one run of 21 s on 32 cores.

## Two false alarms that only runs showed

| what happened | cause | options |
|---|---|---|
| A sound atomic follower got a `wrong-read` in the first run that had one. | A commit came between a heartbeat's reading and its commit. The log had it before that heartbeat, and the journal after. | Letting the audit look one heartbeat further would not help a follower with a history of its own, or a commit whose backend stalls. So with followers, commits share a lock that a heartbeat takes alone. Its cost in rate has not been measured. |
| 4 of the first 11 seeds on MariaDB failed as `wrong-read`, each with a switchover and then a kill of the new source. | The old source became a reader with no restart, so its snapshots began to undo the commits with no position. | Its `life` token now changes with that role. |

A third was found by reading. On MariaDB one statement's snapshot can hold a commit and lack an earlier one. A heartbeat therefore first asks for the highest id, and then takes only rows up to it.

## A writer's endpoint that strays

Thirty seeds behind HAProxy passed, and then a second stand-in failed as `wrong-read` on `primary`, a few seconds after a failover. The first guess was the readers' old sessions on the promoted server, but cutting them changed nothing. The cause was HAProxy's default of trying a refused connection again on the same server, which by then was back as a standby. Of 173 plain connections to the writer's endpoint during three failovers, 39 ended there. The copy's life was asked on a connection to the new writer, and its rows were read on such a stray one.

| option | verdict |
|---|---|
| Say `mayGoBack` for the writer's endpoint | It would excuse a writer's real stale reads. |
| Hold each snapshot's role against the last state that the process saw | Two askers can still interleave, so it only makes the alarm rarer. |
| Refuse a reader at the endpoint that is the only one not in `balanced_readers` | Chosen at first, and since [replaced](balancing-endpoint.md#a-member-that-strays). It guessed from the plan, so the alarm stayed beside a replica that was listed by itself. |

New connections were refused as they opened. Snapshots were refused too, because PostgreSQL's rows come on the usual adapter's connections, and because MySQL can demote a server under an open connection. The stand-in that had failed at its third and at its fifth failover then passed 21 in one run, whose log shows stray connections being refused.

## A commit that the journal loses

It showed as damage to two accounts whose balances were right. A chain of counters in the journal could find the loss, but not that of a session's last commit, and would need a way into the audit anyway. So the audit looks, once rows are damaged, for a receipt that the slots hold and the history lacks, and whose every leg is exactly one of those jumps. The entry is then an `unlisted-commit`. It is only named anew, so all rules on the effects of damage still apply.

## Gateways

Listing each gateway as a copy gave a pass "on three replicas" for a store that had one. So all gateways are one copy, and new connections take turns among them. A database with no sequence takes its ids from the monotonic clock of the one machine that writes. Clocks of several machines could put a hot row's commits in the wrong order.

The first example for Apache Ignite 3 stalled after a kill. Its thin driver let a dead connection roll back, so the adapter kept that connection and stayed with the dead gateway. Asking the client whether it had a connection did not mend that, because it gave none even after the node was back. Now a connection fails to roll back once it has met a network error. The trimming of cuts also took a table lock, which a heartbeat nearly always held, so the driver deletes them one by one. After one kill, snapshots still timed out for a minute. We suppose that they waited for the dead node's open transactions.

## Seeds and real faults

Each campaign had three servers, 2,000 accounts, 80 transfers a second, one worker node, one auditor and no ingredients. Every seed paused the leader for 3 s, failed it over, and then had the two or so moves that the campaign drew, each of 1 to 4 s. The servers' files were in memory, on four shared cores. All 150 seeds passed.

| store | commit | seeds | kills, pauses, failovers | transfers verified |
|---|---|---|---|---|
| PostgreSQL 15.18 at `wal_level = replica`, with no `REPLICATION`, behind HAProxy | 07756b47 | 68101 to 68130 | 44, 53, 34 | 51,411 |
| the same, after the mending of stray connections | 97f31a53 | 69101 to 69130 | 43, 54, 37 | 41,464 |
| MariaDB 10.11.19, semi-synchronous, with no right to the binlog | 1bc165c0 | 68201 to 68230 | 52, 56, 34 | 62,092 |
| PostgreSQL 12.3, throwaway | 97f31a53; the first five on a build from shortly before | 68301 to 68330 | 28, 38, 31 | 46,944 |
| MySQL 8.0.33, throwaway and semi-synchronous | 07756b47 | 68401 to 68430 | 32, 42, 30 | 91,412 |

The throwaway clusters also had partitions, isolations, slow links and power losses. Two earlier starts ran all four campaigns at once, and were stopped for their pace after ten seeds in all, which had passed. A seed then took about 110 s, against 30 s with two campaigns at once.

On each of the four, with an ordinary login, four real faults were made once. Each finding was held against `psql` or `mysql`.

| fault | finding | what the client showed |
|---|---|---|
| an asynchronous failover | `lost-history` | The named transfer was the first in the old writer's cuts that the new writer's lacked. |
| lost updates, in the style `read-write` | `wrong-amount` | The named commit was the first whose legs did not add up to 0, and all such commits added up to the change in `sum(balance)`. |
| a trigger that drops a leg | `wrong-amount` | the same |
| a balance changed by hand | `stray-write` on PostgreSQL, `damaged-row` on the others | The sum was off by the edit, and the finding named its account. |

On PostgreSQL 15.18 at 97f31a53, a run of 20 minutes passed with 120,019 transfers. Measured once a minute, the journal always took 120 kB, and the cuts between 184 and 200 kB.
