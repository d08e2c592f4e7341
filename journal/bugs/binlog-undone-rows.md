# Rows that were rolled back counted as written

- **Found by** a model tester of MySQL and MariaDB.
- **How it showed.** A prepared XA transaction that was rolled back, or `ROLLBACK TO` beside a MyISAM table, failed a sound store.
- **Cause.** The reader took a prepare for a commit, and skipped savepoints.
- **Fix.** Prepared rows wait for `XA COMMIT`, and a feed that began later searches the binlog for them. A prepare that is gone is a doubt, unless the binlog reaches back to the making of the run's tables: a model tester found that a neighbour's old transaction made a sound run inconclusive. `Steps` drops what a rollback undid.
- **Test.** `anXaTransactionChangesRowsOnlyWhenItCommits`, `aFeedThatBeginsAfterAPrepareFindsItsRows`, `rowsThatASavepointUndidAreNoChanges`.
- **Cost.** Rows are merged at a commit's end. The search reads a file again.
