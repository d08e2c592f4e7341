# Giving up a query killed an application's session on another server

- **Found by** a model tester of what the code assumes about outside services.
- **What happened.** Behind a balancer of MariaDB readers, a run gave up a slow check at its close. An application's session on the other reader ended, and the run passed.
- **Cause.** MariaDB's driver carries out `Connection.abort` by opening a new connection to the same address and sending `KILL` with the session's number. A balancer, a failover or a restart leads that connection to a server where the number is somebody else's. On MySQL, `setQueryTimeout` does the same with `KILL QUERY`.
- **Fix.** `OwnSession` closes the socket itself. It then kills the session only if the server that it reaches lists that number with the run's login and with that socket's port, and it asks and kills on one connection. Every caller of `abort` on MariaDB and MySQL gets such a connection. With the kind `sql`, a driver's `abort` is called only once the driver is idle, and no query timeout is set.
- **What failed.** The driver's `close` is no substitute, because its code reads from the socket on which the other thread is still waiting. Closing the socket alone would leave a busy statement running until its limit.
- **Test.** `aQueryThatIsGivenUpKillsNoSessionOfTheServerToWhichItsAddressHasMoved` in `ReplicatedServers` failed before. `aQueryThatIsGivenUpEndsOnItsOwnServer` keeps the other half.
- **Cost.** Behind a proxy the ports differ, so nothing is killed. The statement then runs until it sends a row, or until its own time limit on the server.
