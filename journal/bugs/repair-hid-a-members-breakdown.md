# A throwaway member that broke down was repaired, and the run passed

**Found** by a model tester who worked as an ordinary user. A MySQL bug stopped both replicas with error 1032 or 1062 on a further table. After 30 s the launcher cloned them, and the run passed with no word of it.

**Cause.** Only a statement asked a member for such an error, and only if a campaign had drawn the kind of replication. The operator that replaced the data told nobody. We read every operator for the same mistake.

| cluster | what is mended unasked | now |
|---|---|---|
| MySQL and MariaDB with replicas, and MySQL groups | a member whose applier has stopped | reported, if its data contradicts the commit |
| Galera | a member that was voted out | reported |
| Galera | a server that ends with status 1 or 134, which a failed assertion gives too | reported, if it logged a fatal signal |
| PostgreSQL, also under Patroni | a process that crashes, which the postmaster, our script or Patroni starts again | reported |
| PostgreSQL, also under Patroni | a standby that does not stream for 20 s | not reported, since a partition looks the same |
| all | a deposed source, an expelled member, and a binlog that lacks a replica's position | not reported, since faults cause them |
| MongoDB and etcd | only members that a fault has wiped | no change |

**Fix.** An operator leaves a `HaltNote` as soon as it sees the halt. `Breakdowns` reads that note, and follows the member's log for crashes that its first process outlives. Either gives the reason `store-crashed`, unless `corrupt` or `restore` has struck that member. The member is still mended, so the audit can finish, and a violation still makes the run fail.

**Rejected.** To report every error of an applier would blame the store for a relay log that a kill has torn, so `Conflict` lists the errors. To ask PostgreSQL whether it has been through crash recovery would not tell a crash from a kill; only its log has the signal.

**Tests.** `FailoverTest.aMemberThatStopsAtARowTooManyIsReported`, on real servers, and `StoreCrashesTest`.

**Cost.** The launcher reads each member's log as it grows, and asks each member of a group one more question twice a second.
