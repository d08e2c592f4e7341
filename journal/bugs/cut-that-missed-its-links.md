# An isolation left the manager in reach, and a bridge cut nothing

- **Found by** a model tester of the built-in faults.
- **What happened.** A Patroni member that was isolated during a partition went on renewing its key in etcd. A bridge between etcd members that talk over a second network dropped no packet. Both runs passed.
- **Cause.** The rules named only the ports to which the member had an open connection at that instant, and only the endpoints' addresses. A counter of zero was taken for an idle link, even on the leader.
- **Fix.** If the member has a user of its own, every call of that user is cut. Otherwise unanswered calls count too, earlier ones are remembered, and the watcher adds new ones each second. Each peer's host is asked for all of its addresses. A cut of the leader's links that meets no packet fails.
- **Test.** In `HostStepsIT`, `an_isolation_cuts_a_manager_that_was_not_being_called` and `a_bridge_cuts_every_network_of_its_peer` failed before. `InjectorTest.aBridgeThatMeetsNoPacketOfTheLeaderHasFailed` has the launcher's half.
- **Cost.** The first isolation asks its peers' hosts first, which takes one call of the prefix. A program that the member's own user starts during a cut, such as a backup, is cut off too.
