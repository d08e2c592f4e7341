# Full disks made the reference store throw its commits away

**Found by** a model tester of disks. The commit nodes' disks were full for 14 s, with one election. In nine runs of nine, nodes set their whole Raft logs aside.
With a restart as well, the store came back at version 16 after 6,568 verified transfers.

**Cause.** Ratis 3.3.0 writes `raft-meta` to a draft, and renames the draft when it closes it, also after the write has failed. So the election left that file empty, and Ratis would not start.
Three failed starts were taken for damage, and three empty nodes for a first start. A snapshot's checksum is written in the same way.

**Fix.**

- An empty term file is written again, with the term of the log's last entry and no vote. [Admission](../commit-node-restarts.md) already trusts no disk's votes. An empty checksum is removed.
- A log is set aside only while both peers are up with logs of their own. A failed start has many causes, and only the peers can show that nothing is lost by it.

The first idea was to write term 0 and let the peers correct it. But all three lose the file in the same election, and would then use terms again that their logs hold.

**Tests.** `CommitTierTest.keepsEveryLogThoughAllThreeHaveLostTheirTerm` and `noLogIsSetAsideWhileNoOtherCanBeOpened`.
