# Two sound members were blamed for one that came back empty

- **Found by** a model tester who staged public reports on etcd.
- **What happened.** A wiped member founded a cluster of its own and took one heartbeat. The writes then returned to the other two, which the entry blamed.
- **Cause.** Every copy that showed a heartbeat sent after the fork was taken to be on the side that went back. So the blame fell on whichever side got the next heartbeat.
- **Fix.** [`ForkSides`](../surviving-side-of-a-fork.md) says which copies still have the acknowledged heartbeat, and those are not blamed. The member that took the forking heartbeat is. It costs nothing.
- **Test.** `ReturnedHeartbeatsSimulationTest` and `ForkSidesTest`.
