# A standby of PostgreSQL 12.3 gave no row for an account

Six of 22 campaign seeds with a journal failed as `wrong-read`, and a plain script of updates and scans showed nothing. So it was listed as a possible false alarm. It is a bug of that release, which the audit's own savepoint set off. [The manual](../../docs/postgresql-standby-savepoint.md) has a plain script that shows it every time.

## How it was found

One seed's plan failed so in 3 of 5 runs with its faults removed, and a seed with no ingredients failed too. Every missing row had been updated just after the snapshot.

| guess | what ended it |
|---|---|
| The journal's undoing drops rows. | A trap in the reader showed that the server's own answer lacked 66 of 5,000 rows. |
| A rewrite, or an index that was built after the snapshot. | The seed with no ingredients had neither. |
| The primary removed the rows or their index entries, with no conflict in recovery. | `pg_waldump` showed no removal above transaction 8,268, and the snapshot began at 14,238. In the same snapshot a query that read the heap had the rows. |

So the entries were there, and the scan skipped them. A scan skips entries that are marked dead unless its transaction began in recovery, and every snapshot of ours was read inside `SAVEPOINT taken`. The first two scripts still showed nothing, because a standby sets the hint that a row is deleted only once the page is newer than the commit.

## The change

The savepoint only served to go on after a read of a missing table. A snapshot that has locked all three tables needs none, and a check now releases its own. The statement `read-twice` still reads inside one, since applications do.

Test: `OwnChecksTest.aSnapshotsRowsAreReadOutsideAnySavepointEvenAfterACheck`.
