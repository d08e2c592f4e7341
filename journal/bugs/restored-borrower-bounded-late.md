# A restored follower was blamed after its first lost commit

**Found by** a model tester of the connectors, who restored a PostgreSQL subscriber with `history = "false"` from a backup. Four of five runs gave a `damaged-row` with no commit, and the fifth named a later commit as undone.
A subscriber with a history, which was that tester's control, turned out no better: three entries, of which the first named a commit at the restore.

**Cause.** The audit asks a follower for each receipt once. Commits that go after that show only as wrong rows, and as the few commits that were skipped while it was down. Members are held against the log when they go back, and followers were not.

**Fix.** Once a follower is found wrong, `VanishedTransfers` holds its slots against the log. A committed transfer that it lacks from before that finding, and that a member has, is a `missing-commit`, of which all else on that copy is an effect.
It is named only if no later transfer can have taken an earlier one's slot. On real servers the commit that it named was the first whose receipt the subscriber lacked, by `pg_waldump`.

**Wrong guesses.**

- That missing receipts are enough. They also go with `DELETE FROM receipt`, which would then have been blamed on the run's first transfer. So the follower's balances must differ from a member's, and its history must list no deletion.
- That the count could wait for the closed log, as a member's does. In 7 of 30 simulated runs the close ended first. A verified transfer needs no such wait.

**Not taken.** The exhibit of a member that went back. It makes every later anomaly on any copy an effect, and stops the reading of rows.

**Open.** If later transfers have taken every slot of the lost ones before it is read, the entries still begin at the restore. That takes a follower with a history, whose rings are short, and a long backlog. Its history has the receipts that those transfers replaced, and no search uses them.

**Tests.** `RestoredFollowerSimulationTest`, of which one is expected to fail, and `VanishedRuleTest`.

**Cost.** Two reads of the follower's slots, in a run that has failed.
