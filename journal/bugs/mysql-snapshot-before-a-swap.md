# A snapshot predated a table that was swapped in

- **Found by** a model tester of MySQL and MariaDB.
- **How it showed.** A complete cut-over under a lock failed a sound MySQL.
- **Cause.** The snapshot was taken before the tables were locked.
- **Fix.** On MySQL one read locks the tables and then takes the snapshot.
- **Test.** `aSnapshotThatWaitsForASwapOfTablesShowsTheCopiedRows`.
- **Cost.** None.
