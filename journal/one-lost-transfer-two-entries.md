# A restore of etcd gave two missing commits for one loss

Seen once by a model developer, on starved cores: `missing-commit` at 181 on one replica and the follower, and again at 181 on all four copies.

**Cause.** The run's folder was not kept, so this is inferred from the two entries. The store lost one transfer and no heartbeat, which the slots call a missing commit on
every copy. Two copies' feeds had delivered it before the restore. The other two showed a heartbeat under its version, which the window calls a missing commit on those.
Such exhibits gave exactly these two entries. A first guess, with the heartbeat at one version on all four, gave only one.

**Fix.** If a copy's history has shown a transfer that its slot now lacks, the copy went back. The loss is then `lost-history`, and takes the other anomaly as its effect.

**Test.** `LossOfOneTransferTest`.
