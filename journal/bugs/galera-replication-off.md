# A node that stopped replicating its writes got the others blamed

Found by a model tester of Galera. `SET GLOBAL wsrep_on = OFF` for 3 s gave a `wrong-read` and a `lost-history` on the two sound nodes.

The node goes on applying the others' commits, so it never looks like a branch. Its own transfers are in another GTID domain, and commits of a run's shape were
never called local, since a node that rejoins in domain 0 logs the cluster's there. After a loss, no copy was asked for its mishaps at all.

Such a commit is now local if the node has logged one of the cluster's in the same life. A member that a loss does not blame is asked for one, and the
loss on all the others then becomes a `split-brain` on it. The first try required that member's slots to show the transfer. They cannot be read, as its history ends at that commit.

Tests: `LocalTransfersTest`, `LocalCommitsTest`.
