# A restore of etcd gave two missing commits for one loss

Seen once by a model developer, on starved cores: `missing-commit` at 181 on one replica and the follower, and again at 181 on all four copies. The run's folder was not kept.

**Cause, in part.** A `missing-commit` on every copy is what the slots make of a loss of one transfer and no heartbeat. The entry on two copies says that the other two had delivered
a commit at that version. So the store had gone back, and the kind was wrong.

**Fix.** If the copies differed on a transfer, and one that showed it now lacks it in its slot, the loss is `lost-history`. That takes the other anomaly as its effect.

**Not explained.** Such exhibits, made by hand, gave one `missing-commit` before the fix, and never two. Five real restores of 30 ms to 2 s, or wipes, each gave one `lost-history`.
The run may have had another cause, such as a feed that went on across the restore.

**Test.** `LossOfOneTransferTest`.
