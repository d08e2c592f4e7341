# Stale reads through a router passed

A model tester of the connectors put a proxy in front of `mongos` that answered `linearizable` and `snapshot` reads from three seconds before. The run passed, though the same fault fails on a replica set.

**Cause.** Only a replica set declared fresh reads. And a snapshot's time was passed on only with the member that had answered, which a router never names.

**Fix.** A sharded cluster declares fresh reads by the same rule as a set. A snapshot read through a router is repeated on the first copy, at the time that it names. The finding names that copy, though the router may be at fault.

**Test.** `MongoAdapterTest.linearizableReadsAreFreshOnShardsToo`. The snapshot's half was checked only with the tester's proxy on a real cluster.

**Cost.** The read-backs that a replica set has always had, and only with those two read concerns.
