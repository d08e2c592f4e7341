# Upkeep of the run's tables on MariaDB

Found by a model developer, who looked for PostgreSQL's false alarm after a rewrite here too. A snapshot was taken before any lock, so a table that was then swapped
for a copy, as online schema tools do, looked empty. An added column stopped the feed for good, and failed every `INSERT`.

A snapshot now locks all three tables, and [is taken again](galera-wrong-read-in-upkeep.md) if one was swapped before that. Inserts name their columns, and `RowShape` finds the two in a row.

The errors that the writer takes for an abort were read again, and none was changed: each call holds one transaction, and only a conflict or a lock timeout counts at `COMMIT`.

An `ALTER TABLE` with `wsrep_OSU_method = RSU` hung a node under load. That is MariaDB's own deadlock: the node stops committing, and the `ALTER` waits for the open transactions to commit.
Four plain writers show it, with no Ledgerwatch.

Tests: `GaleraNeighboursIT.aTableThatIsSwappedUnderASnapshotIsNeverEmpty` and `anAddedColumnChangesNoRow`.
