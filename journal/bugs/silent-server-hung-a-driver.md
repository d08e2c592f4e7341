# A silent server, or a lock, hung `run` and `doctor`

- **Found by** two model testers, of the kind `sql` and of outside services.
- **What happened.** With the drivers of Oracle and SQL Server, a server that accepted a connection and never answered held the launcher for good. So did an H2 server that fell silent under load, and HSQLDB in its default mode, in which a read waits for a lock.
- **Cause.** Every limit was left to the driver. `setNetworkTimeout` is optional, H2 ignores it, and it cannot cover logging in. No socket's timeout covers a write either.
- **Fix.** With the kind `sql`, a `TimedConnection` calls the driver on a thread of its own, and the caller stops waiting when the time is up. That thread ends the transaction and closes the connection if the driver ever returns. The adapters for PostgreSQL, MariaDB and MySQL also get sockets whose writes are timed. [The design note](../time-limits.md) has the options.
- **Test.** `TimedConnectionTest` and `TimedSocketsTest` cover the mechanisms. `OtherDatabaseTest.aDatabaseWhoseReadsWaitForLocksIsRefused` failed before.
- **Cost.** With the kind `sql`, each call that may reach the server changes threads twice. This was not measured. A thread whose driver never returns stays until the process ends.
