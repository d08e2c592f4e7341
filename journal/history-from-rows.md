# A history made of ordinary rows

## The problem

The SQL adapters read the WAL or the binlog. That takes rights which managed services withhold, one address for each member, and thousands of lines for each new database. The audit, though, needs only a list of changes by position, and snapshots. So the adapter `sql` makes that list out of rows that the transactions insert themselves.

## Options for giving commits their positions

1. **Clocks in the rows, ordered by (clock, id).** A transfer between cold accounts sorts before earlier ones between hot accounts. That breaks the rule that a commit's position is no lower than that of any commit which was acknowledged before it was sent.
2. **A separate sealer that numbers an outbox.** A trial on Apache Ignite gave true verdicts, but blamed a lost update on its victim. A failover can also come between the sealer's work and the heartbeat.
3. **Journal rows that stay in place, and a cut that lists their ids as ranges.** A trial on PostgreSQL 15 named an asynchronous failover's loss and lost updates exactly. But every id that is not visible yet is a hole, which later cuts must carry and something must finally plug with an empty row that may never be trimmed. It needs dense ids, so it cannot serve a store whose ids come from a clock or step by the number of nodes. Readers also need a cache, as they fetch one row for each commit and key range.
4. **The heartbeat moves the rows.** It reads the journal in the order of the ids, deletes what it read, and inserts the bodies as one cut row for each 256 commits. This was chosen.

With the fourth, the journal holds exactly the commits that have no position, so there are no holes, and a replica's snapshot finds what to undo by reading the whole table. Ids only have to rise. A store with no global sequence can therefore take them from a clock, and would change only the order within a cut. Trimming is one `DELETE`, and a lost cut shows as a gap in the positions.

The price is that each body is written twice, and that a heartbeat's work grows with the rate. The third option was not built again, so the two were not timed side by side.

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
- **`journal = true` is a second adapter of the same kind** (`AdapterVariant`), and not a branch in each method of the first. Nothing chooses it but the option, because a nightly job whose login loses a right would otherwise pass with fewer checks.
- **A dialect is tried at each claim.** Ids that sessions draw from caches of their own, or a snapshot that moves, would look like faults of the database.
