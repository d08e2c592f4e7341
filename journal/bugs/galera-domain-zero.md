# A Galera node that goes on in GTID domain 0

**Found by** nobody in a new run: it is recorded in [the project's own journal](../galera-binlog.md). **Still open.**

**How it shows.** A node crashes, recovers the GTID `0-0-0`, and rejoins before the cluster has committed anything. It then numbers the cluster's commits in domain 0, and a sound run is inconclusive.

**What would fix it.** Positions that count on from the last GTID of the cluster's domain, with labels that keep the binlog's own numbers. It has not been built.
A design on paper met three obstacles. With the default `gtid_domain_id` of 0, such a node's local commits get the same domain as the cluster's. Labels are made with no regard to the node. And nothing says which number the node takes when a later transfer leads it back, so positions might fall.

**Test.** `GaleraOrderTest.theClustersCommitsAreFollowedIntoDomainZero`, expected to fail.
