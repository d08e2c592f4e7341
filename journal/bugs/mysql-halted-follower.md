# A MySQL follower that had stopped at a missing row was never judged

- **Found by** a model that read the manual's limits.
- **How it showed.** The run was inconclusive, though the follower had lost rows.
- **Cause.** `SHOW REPLICA STATUS` does not name the table.
- **Fix.** The status of the applier's workers does, and is read if the login may.
- **Test.** `HaltedReplicaTest`.
- **Cost.** It needs one more grant.
