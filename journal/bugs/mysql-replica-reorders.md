# A replica that reordered commits got a late "proven first" commit

- **Found by** a model tester, who turned `replica_preserve_commit_order` off during a run.
- **How it showed.** In three runs, the replica's binlog was first out of order at GTIDs 721, 741 and 752. The reports called 905, 775 and 771 proven first. Once, the tester got a `split-brain` for a replica that took no write.
- **Cause.** A copy with version numbers of its own is held only to the side of each heartbeat on which a commit lies. Swaps between two heartbeats are not seen, so the first move that is seen need not be the first.
- **Fix.** Such a finding still names that commit, but not as proven first. Its lower bound is 0, and its summary says why.
- **The split brain** was not seen again on real servers, but a simulation gave it on four seeds of four. Once a commit was missing anywhere, a member that was behind and had an unfit setting was taken to have made writes of its own. Now an acknowledged write must be known to be missing too.
- **Not chosen.** The adapter could refuse a binlog from its first GTID that is out of turn. That turns a true failure into an inconclusive run, and helps only MySQL.
- **Tests.** `ReceiptPlacementTest.aCommitThatSuchACopyMovedIsNamedButNotProvenFirst`, `LaggingReplicaSimulationTest`.
