# A subscriber left out updates, and the run passed

Found by a model tester, on PostgreSQL 18.6, with a subscriber whose history was not read. Its apply worker missed rows that local sessions were
updating. The next transfer mended each balance within a fraction of a second, so no snapshot saw it.

The server counts these as `confl_update_missing`, and nobody asked. The leader now reads that count twice a second (`DropWatch`). The lowest count is a fact, so a new leader goes on from it.
The server publishes it late, so a pass waits for a reading 2.5 s after the last transfer was verified.

At first a rise only barred the pass. It is now a `missing-leg`, between the last position that a level count vouched for and the members' newest. The count covers a whole subscription,
so with other tables in it a rise is still only a doubt. To have the adapter refuse reads once the count rose was rejected: it would hide lasting damage.

No commit is named. The commit is in the server's log and in its WAL. A role that may only `SELECT` reads neither, and if the run may read the WAL,
the subscriber has a history and the commit is named.
So no observer with those rights could name it. The count says neither which row nor when, the row is right again after its next transfer, and the server cannot read the past. A row that is still wrong at a snapshot is found there.

Release 15 missed 4 updates in such a run, which passed. `n_tup_upd` cannot count those, as the local updates that cause them raise it too: it was 160,571 for 7,502 transfers.
It does show that there are local updates, so before release 18 they are now a doubt, and the run is inconclusive even if nothing was missed. That is kept to tables with a further column and a further index.
With no index, none was missed among 213,000 local updates.

Open: an update that is left out in another way, as by a trigger, is not counted. Reading the subscriber's raw WAL was tried and dropped. It needs `REPLICATION` there,
and a model tester showed that WAL which a checkpoint removed while no auditor led was skipped.

The doubt before release 18 was looked at again, by reading. One missed update and one more local update leave the same rows and the same `n_tup_upd` as neither. The index's counts of scans and fetches would differ, but every other reader moves them too.
A local update also replaces the row's `xmin`. So once the next transfer has mended the row, only the subscriber's WAL or its debug log can tell.

Tests: `MissedUpdatesTest`, of which one is expected to fail, `DropWatchTest`, and `CutOffStoreTest` for a node in a partition, which could still read the count.

A model tester of the fixes broke the count for releases before 18 in three ways. Earlier local updates of `receipt` made it negative, and it was cut off at 0, so a miss passed; it is no longer cut off.
One reading in two million fell between the two tables' counts; now the middle one of three is taken. A commit that the apply worker rolls back and retries still counts as local updates.
Allowing for each apply error was not built, as the server reports the error and the rows at different moments.
