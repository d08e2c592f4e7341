# A false `wrong-read` on Galera

**Found by** a model tester of the adapters, once, during `OPTIMIZE TABLE` on starved cores. A model developer met it again after 12 minutes of `mariadb-hour.toml`, with no upkeep at all.
Both times four accounts were off by two whole transfers.

**Cause.** [The fix for swapped tables](galera-upkeep.md) let the first read take the snapshot. InnoDB then lists the open transactions while others commit, so the snapshot can hold
a commit and lack an earlier one. The audit took it for a prefix of the binlog. `WITH CONSISTENT SNAPSHOT` holds the commits off meanwhile.
Against the binlog of 24 plain writers, 15 of 80,787 snapshots of the first kind were no prefix, and none of 52,723 of the second.

**Wrong guess.** That `OPTIMIZE` aborted a snapshot and its error 1213 was lost. In 2,700 such aborts the error always came.

**Fix.** The snapshot is asked for by name again, and the tables are locked after it. It is taken anew if their creation times are not those that the session saw last.
Those times are in seconds, so a table's second swap within one second is not noticed.

**Tests.** `DatabaseTest`, and `GaleraNeighboursIT.aTableThatIsSwappedUnderASnapshotIsNeverEmpty`.
