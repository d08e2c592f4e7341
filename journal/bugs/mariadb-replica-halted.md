# A MariaDB replica that lost rows and halted on them was only inconclusive

**Found by** a model tester of the followers, who deleted 200 accounts on a replica. It stopped at the next update of one, and the run waited for its heartbeat.

**Cause.** A follower is read as it is only once it reports a mishap, and the adapter reported none for followers.

**Fix.** It reports a replication that has stopped with error 1032 on one of the run's tables. A login without `SLAVE MONITOR` cannot see that, and the run is then inconclusive as before.
So it is unless the plan says `atomic = true`: any other copy may hold half a commit, and is never read as it is.
Any stopped replication would be too wide: another pipeline may feed the tables, and be in the middle of a commit.

**Test.** `HaltedReplicaTest`. `HaltedFollowerSimulationTest.soIsAnyOther` simulates a follower that is not atomic, which is now judged too.
