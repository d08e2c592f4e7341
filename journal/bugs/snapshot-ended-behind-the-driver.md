# Firebird could not pass `doctor`

- **Found by** a model tester of the journal and the kind `sql`.
- **What happened.** The check of snapshots failed with "invalid transaction handle", whatever the dialect said.
- **Cause.** A snapshot was begun through the driver, and ended with the statement `ROLLBACK`. The driver then used a transaction that was gone.
- **Fix.** Each dialect ends a snapshot in the way in which it began it, so the kind `sql` calls `Connection.rollback`.
- **Test.** `OtherDatabaseTest.aSnapshotIsEndedThroughTheDriver`.
- **Cost.** None.
