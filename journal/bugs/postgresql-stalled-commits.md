# Commits that waited for a standby took every connection

Found by a model tester. With both synchronous standbys down, the run filled `max_connections`, and other users could not log in.

A writer gave up after 5 s and opened a new connection, but a backend in that wait does not notice that its client has gone. `Seats` now counts
such a backend as a writer until `pg_stat_activity` shows that it is done. Meanwhile work is refused unsent.

Cancelling or ending the backend was rejected: either shows everyone a commit that no standby has.

Test: `UpkeepTest.aCommitThatWaitsForAStandbyKeepsItsConnectionFromBeingReplaced`.
