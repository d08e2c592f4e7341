# A made-up heartbeat excused wrong balances

**Found** by a model tester of the clients' record. For 3 s a replica with no old reads showed heartbeats that were never sent, and within that time wrong balances. Its tokens never changed, and the run passed.

**Cause.** A heartbeat that differs from the audited one was taken for a branch that a failover had dropped, in `ReadAudit` and in `DoubtAudit`. Neither asked the tokens.

**Fix.** A copy that was on a dropped branch has to go back before the run can pass. So if it has tokens, the suspicion stays until they change. It accuses nobody: a deposed copy may learn of the failover at any later time. The tester's case is now `unsettled-read`, and its control still a `wrong-read`.

**Open.** Such heartbeats beside right balances pass. A reader could refuse two heartbeats of one ordinal in one life. That was rejected on paper: after an asynchronous failover, a follower or a MariaDB replica may get the new primary's on top of one that was dropped, with no restart. Only the copy's history could tell, and the audit tallies no heartbeats for readers.

**Test.** `ReadAuditTest`, `DoubtAuditTest`; `ReadersTest.aCopyMayShowNoHeartbeat…` is expected to fail.
