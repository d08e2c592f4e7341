# After a restore to an earlier run, the run's own heartbeat was a wrong read

**Found by** a model tester of the record, on a PostgreSQL primary and standby. The `lost-history` entry was right, and added that 549 sound reads had been wrong.

**Cause.** The lead auditor writes heartbeat 1 over the earlier run's. Readers compared only ordinals, so a copy seemed to take a heartbeat back with no restart.

**Fix.** A heartbeat with no floor that follows another run's takes nothing back. Passing over every change of run would also have excused a copy that answers with an earlier run's rows.

The first form of this did not ask which of the two was the run's own. So it excused a made-up old heartbeat, and `WrongAnswerSimulationTest` passed runs that must fail. The one before must now be of another run than the verified heartbeat.

**Test.** `ReadersTest.theRunsHeartbeatOverThatOfARestoredEarlierRunTakesNothingBack`.
