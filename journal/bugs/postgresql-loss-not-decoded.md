# A commit that was lost before it was read had only bounds

**Found by** the project's own campaigns: 2 of 10 losses under Patroni, and 4 of 10 on asynchronous MySQL. `examples/mysql-async.toml` and `examples/postgresql-async-failover.toml` show it in every run with a `harness.audit_delay` of 10 to 15 s.

**Cause.** A SQL store's reply has no position, so the audit learns one only from the WAL or binlog. After a failover it read only the new leader's.

**Fix.** An adapter may give `AbandonedLogs`, and `AbandonedCommits` asks them for a loss with no known start. [The design](../naming-an-unread-commit.md) has the choices.

**Tests.** `UnreadLossSimulationTest`, `AbandonedWalTest` and `FailoverTest`. They replace `UpkeepTest.aReplyNamesItsCommit`, which asked for an LSN in the reply, and PostgreSQL has none to give.
With the delay, PostgreSQL, MySQL and MariaDB named no commit before, and each names one now.

**What no observer could know.** The position of a commit whose log no longer exists, as after a wipe or a crash before the flush.
