# A subscriber left out updates, and the run passed

Found by a model tester, on PostgreSQL 18.6, with a subscriber whose history was not read. Its apply worker missed rows that local sessions were
updating. The next transfer mended each balance within a fraction of a second, so no snapshot saw it.

The server counts these as `confl_update_missing`, and nobody asked. The leader now reads that count twice a second (`DropWatch`), and a rise bars
the pass. The lowest count is a fact, so a new leader goes on from it. The server publishes it late, so a pass waits for a reading 2.5 s after the last
transfer was verified.

Still open: the run is inconclusive, and names no commit. The count names no table or row, and only the server's log has the position. Releases
before 18 keep no count. To have the adapter refuse reads once the count rose was rejected: it would hide lasting damage that is found today.

Tests: `DropWatchTest`, in which `aDropIsAFinding` is expected to fail.
