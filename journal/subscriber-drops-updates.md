# A subscriber left out updates, and the run passed

Found by a model tester, on PostgreSQL 18.6, with a subscriber whose history was not read. Its apply worker missed rows that local sessions were
updating. The next transfer mended each balance within a fraction of a second, so no snapshot saw it.

The server counts these as `confl_update_missing`, and nobody asked. The leader now reads that count twice a second (`DropWatch`). The lowest count is a fact, so a new leader goes on from it.
The server publishes it late, so a pass waits for a reading 2.5 s after the last transfer was verified.

At first a rise only barred the pass. It is now a `missing-leg`, between the last position that a level count vouched for and the members' newest. The count covers a whole subscription,
so with other tables in it a rise is still only a doubt. To have the adapter refuse reads once the count rose was rejected: it would hide lasting damage.

No commit is named, and before release 18 the run can pass. The commit is in the server's log and in its WAL. A role that may only `SELECT` reads neither, and if the run may read the WAL,
the subscriber has a history and the commit is named. `n_tup_upd` was considered for earlier releases: the local updates that cause the miss raise it too, so it shows nothing.

Tests: `DropWatchTest`, and `CutOffStoreTest` for a node in a partition, which could still read the count.
