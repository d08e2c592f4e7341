# Time in which no transfer committed counted as load

A model tester of the core took a `SHARE` lock on PostgreSQL's `account` table, as `CREATE INDEX` does. Nothing committed for 37 s of 40, and at
`rate = "max"` the run passed with no pause listed. A worker counted as able if the store answered its reads, and at that rate a pass needs one commit.

Now load under which nothing commits for 5 s, and for three turns of each worker node at a low rate, is a `load-lost` pause, held against `max_pause`.
The workers are not told to pause, since only a commit of theirs can end it.

The first fix passed in the simulation and not on PostgreSQL. It went by the workers' counts, which take a transfer in doubt for committed, and behind a lock transfers time out.
Aborts in the log with no commit between them now count as well.

Tests: `LongPauseSimulationTest.soIsTimeInWhichEveryTransferTimesOutAndIsFenced` and `LongPauseSimulationTest.timeInWhichOnlyHeartbeatsCommitIsAPauseThatACommitEnds`.
