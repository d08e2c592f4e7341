# A plain asynchronous failover blamed no copy

- **Found by** a model tester's check of the promises, under Patroni.
- **What happened.** Only the old leader had the first lost transfer, and both sides had restarted. The entry said that either side might be at fault.
- **Cause.** Only the tail tokens could show that the old leader had not gone back and then taken that transfer alone.
- **Fix.** It is also cleared if it is on the [intact side](../surviving-side-of-a-fork.md), and its slots lack no transfer that was sent before the loss began. The entry still gives both sides if no heartbeat was lost, or if the new leader has since taken transfers of a stream that lost none.
- **Cost.** One more read of that member's slots, and one more search of the log, in each look at such a loss.
- **What failed.** The heartbeats alone do not clear a member, since a restored member of etcd goes on applying them. The audit's own record of what came after a heartbeat did not reach the fork, as it lags just when the loss is unverified.
- **Test.** `RestartedLeaderSimulationTest`. `PatroniIT` still passes, but the failover in which both sides restart has not been repeated under Patroni.
