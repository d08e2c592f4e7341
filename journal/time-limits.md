# Time limits that do not depend on the driver

The kind `sql` takes any JDBC driver, and four of those that testers tried could wait for good. Java cannot interrupt a thread that is reading a socket, and JDBC does not show a connection's socket.

| option | why it was or was not chosen |
|---|---|
| More `driver.` properties in each dialect | They are now set for Oracle and SQL Server, where they give up sooner. But they do not help a user's own dialect, or a wait for a lock in HSQLDB. |
| A watchdog that calls `abort` | H2's does nothing, and MariaDB's kills a session by its number on whichever server it reaches. |
| A relay on loopback, whose sockets we could close | The driver would verify the server's certificate against the wrong host name. |
| Run each whole piece of work on another thread | Work that was given up would go on later, and could change an answer that its caller had already handed on. |
| Run each call of the driver on another thread | Chosen. Only the driver's own code is left running, and its result is dropped. |

A change of threads for each value would make a scan of a large bank far slower. So parameters are bound on the caller's thread, and `Sql.rows` reads a whole result on the driver's thread, where each row starts the time anew. The first plan was to fetch pages of values in advance. That needs each result's metadata, which the example driver for Ignite does not give.

Our limit is for a whole call, while a driver's is for silence. A long answer over a slow link must not fail, so ours is a minute longer wherever the driver reports that it has taken its own. Elsewhere it is three times the limit on silence, which makes 15 s for a read or a write.

The adapters for PostgreSQL, MariaDB and MySQL know their drivers, and give them sockets of our own. They need no second thread. None of these options was timed.
