# Time in which no transfer committed counted as load

**Replaced** by [dating commits](../dating-commits.md), which also ends what was left here.

A model tester of the core took a `SHARE` lock on PostgreSQL's `account` table, as `CREATE INDEX` does. Nothing committed for 37 s of 40, and at
`rate = "max"` the run passed with no pause listed. A worker counted as able if the store answered its reads, and at that rate a pass needs one commit.

Now load under which nothing commits for 5 s, and for three turns of each worker node at a low rate, is a `load-lost` pause, held against `max_pause`.
The workers are not told to pause, since only a commit of theirs can end it.

Two fixes failed first. One went by the workers' counts, which take a transfer in doubt for committed, and behind a lock transfers time out. The next
kept the 5 s in the leader's memory, so each new leader ended the pause and counted again; a model tester saw that by reading. Now the time is a part of
the run's clock, and only a commit ends it: one that the log counts, or one that the store acknowledged to a worker.

Tests: `LongPauseSimulationTest`, with aborts, with timeouts and with a new leader every 3 s.
