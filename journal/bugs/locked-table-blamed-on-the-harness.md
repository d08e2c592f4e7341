# An outage of the store was put down to the harness, so `max_outage` was met

- **Found by** a model tester who kept its own record of the clients.
- **What happened.** A migration locked the accounts' table of a PostgreSQL for 30 s. The report gave the store 6.5 s of that and the harness the rest, and a `max_outage` of 15 s was met.
- **Cause.** A worker tested its reach by reading account 0, and the lead auditor by its heartbeat. With only the accounts locked, the leader reached the store and no worker did. The leader took that for the workers' trouble and paused them, so nobody tried the store.
- **Fix.** Workers test their reach on the heartbeat's row too. They then go on trying, and the wait is the store's. It costs nothing.
- **An option that we did not take** was to count a failing probe as a try. That would also give the store all the time for which a fault cuts the workers off from it. So a server that refuses only the workers' connections, and serves the lead auditor's, still looks like such a cut.
- **Test.** `OutageSimulationTest.allOfItIsTheStoresThoughHeartbeatsCommit` gave the store 6.6 s of 15 s before.
