# A restore of etcd gave two missing commits for one loss

Seen once by a model developer, on starved cores: `missing-commit` at 181 on one replica and the follower, and again at 181 on all four copies. The run's folder was not kept.

**Cause, in part.** A `missing-commit` on every copy is what the slots make of a loss of one transfer and no heartbeat. The entry on two copies says that the other two had delivered
a commit at that version. So the store had gone back, and the kind was wrong.

**Fix.** If the copies differed on a transfer, and one that showed it now lacks it in its slot, the loss is `lost-history`. That takes the other anomaly as its effect.

**The two entries.** Those exhibits gave one entry even before that fix, and so did five real restores. A second guess, that the feeds differed on the transfer which got the lost one's version, also gave one.
So 2,179 sets of exhibits about one version were grouped, and 68 gave just what was seen. In the smallest, each side lacks a commit that the other delivered there, which is one event on all four copies,
and a transfer that two of them lack beside a shifted heartbeat is kept apart from it. Missing commits at one version of one copy are now one entry.
That the real run had this shape is inferred; it was not repeated on etcd.

**Test.** `LossOfOneTransferTest`.
