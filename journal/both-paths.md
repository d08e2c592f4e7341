# Reading a SQL table by both paths

## The problem

On PostgreSQL, roll back an update of an account and revive that version with `pg_surgery`. `SELECT count(*), sum(balance)` then has a row and money too many on
every member, and 3 of 3 runs passed. Every read of ours went through the primary key, which does not lead to that version.

## Options

Server time for 2,000,000 accounts on 15.18, one run each, on four cores that other work shared for part of the time:

| query | seconds |
|---|---|
| all rows by the index, packed | 2.1 |
| all rows by the heap, packed | 1.4 |
| a count and `hashtextextended` by the heap | 0.8 |
| a heap scan whose filter keeps 2,000 rows | 0.3 to 0.4 |

| option | verdict |
|---|---|
| Every scan reads both ways | A snapshot is cut into pieces of 500,000 keys, and each piece would scan the whole heap: about 70% more at this size, and quadratic above it. |
| Some of the audit's snapshots scan the heap | The choice must travel from the window through the piece, the store's interface and the roll-back to the adapter, and every second look must repeat it. A busy account's value changes between two looks, so the row rule would call it a wrong read. |
| A comparison of its own | Chosen. "Both paths give the same rows in one transaction" needs no position, no history and no roll-back. |

The auditor [hashes the rows of each path itself](bugs/digest-of-the-server.md).

The close waits for a comparison in a snapshot that shows the last heartbeat. That is done by not verifying the last window before it, so the verdict needs no rule of its own.

In InnoDB the primary key is the table, so the two paths differ only in where the scan starts and stops. They really differ in Aria and MyISAM.
In the first version MariaDB's optimizer scanned the table for both paths, as `EXPLAIN` showed, so the index is now forced. It was tried by putting back a MyISAM data file from before a `DELETE`.
