# Upkeep near a switchover made a sound run inconclusive

**Since replaced in part:** [the raw reader now reads across rewrites, swaps and dropped slots](../postgresql-history-is-the-wal.md), and a move to another cluster can pass.

**Found by** a model tester of the fixes. A `GRANT` on the run's tables just after a promotion ended the run as `history-lost`, and a `REINDEX CONCURRENTLY` just before one as `closing-incomplete`.

The raw reader gave up at any change to a table's row in `pg_class`, though it needs only the table's file. A commit's record lists the files that it drops, so it now gives up only at one of those.
The publication's seal names the files that the run began with, so a table that still has that file has had no other.

Open: a rewrite near a promotion is still inconclusive, and so is other upkeep on a table that was rewritten earlier in the run. Reading the old file too was rejected:
the raw WAL does not tell `VACUUM FULL` from a rewrite that changes balances.

With `REINDEX CONCURRENTLY` the run can now fail, as a `wrong-read` on the standbys. That is right. In `psql` alone, on release 15, a standby's older snapshot found 0 of 10 rows through the new index.

Tests: `PromotedHistoryTest.upkeepThatLeavesTheRowsInPlaceIsReadAcross` and `aRewriteIsReadAcross`.
