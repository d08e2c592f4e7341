# An emptied replica got no finding

**Found** by a model tester of the fixes. A MariaDB replica restarted with no accounts and no markers, and applied on up to the source's GTID. The run ended `closing-incomplete`, as it does in 0.4.0. With its markers kept, it failed rightly.

**Cause.** The audit waits for a heartbeat row that never comes back. The look at a copy that holds up the close skipped any that lacks the verified heartbeat, as it may be being filled.

**Fix.** Readers now know [when a copy is not being filled](empty-after-a-restart.md). If they miss an account on a copy that has slots and no heartbeat, its rows are judged.

**A wrong first try** named a commit as `missing-leg`: the replica's binlog has receipts with no legs, as it skips updates of rows that it lacks. A leg that is left out cannot remove a row, so such a commit no longer stands.

**Test.** `EmptiedReplicaSimulationTest`. The tester's case is a `malformed-row` on real MariaDB, and its control still a `damaged-row`.
