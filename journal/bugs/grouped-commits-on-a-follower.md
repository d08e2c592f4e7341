# An atomic follower that groups commits was accused

**Found by** a model tester of the followers. A follower applied the commits of each 50 ms in one transaction, and failed as `misplaced-commit`.

**Cause.** A window ended at the heartbeat's position, which later commits shared.

**Fix.** `Ungrouped` cuts such a transaction at its last heartbeat, and shows the rest at the next position. A member's history says which transfers belong there, as a merged
transaction has no order of its own. The two halves add up to what the follower did, so nothing wrong is hidden. A row that is deleted and inserted in one transaction is one change.
A long merged transaction also loses the receipts that it overwrites, which the log supplies, as it does for a copy with no history.

At first a follower that applied a second at a time ended as inconclusive: it seldom showed the heartbeat of a snapshot. Now the other copies take one where it can.

**Cost.** Each read of an atomic follower first asks whether a heartbeat is at that position.

**Not taken.** Multiplying the follower's positions to make room: reports would give numbers that it does not know, and MongoDB's would overflow.

**Tests.** `UngroupedTest`, `BatchedFollowerSimulationTest`.
