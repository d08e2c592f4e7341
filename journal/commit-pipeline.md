# How deep the commit pipeline should be

## The problem

The leader gathers requests into Raft entries. Few large entries cost less CPU, but every
millisecond between a read and its commit raises the conflict rate, and keeps the workers' windows
idle. The first guess was that one or two entries in flight would be best, since Ratis sends a
follower one batch at a time anyway.

## Measured

One run of 26 s for each row, on a quiet 32-core machine. CPU is for the three commit nodes, without
the compiler, over the last 10 s. Single runs differ by several per cent, and the host was busier
during some, so only the trend counts.

| entries in flight | spacing | spacing waived from | verified/s, `benchmark.toml` | cores |
|---|---|---|---|---|
| 2 | 4 ms | 128 KB | 588,000 | 2.2 |
| 1 | none | | 647,000 | 1.6 |
| 2 | none | | 661,000 | 2.0 |
| 4 | none | | 730,000 | 2.1 |
| 16 | none | | 747,000 | 2.3 |
| **4** | **4 ms** | **32 KB** | **771,000** | 2.1 |

At 60,000 a second, six settings all took 0.73 to 1.00 cores, with 30 to 33% of attempts refused.
The guess was wrong: with a shallow pipeline, the leader checks conflicts and syncs its disk only
after the followers have answered, instead of meanwhile. Spacing saves little on one machine, where
workers already send large rounds. It stays as a cap of 250 small entries a second, for fleets.

Since columns are [packed](fleet-scaling.md), the same number of transfers is 16 KB.

## Conflicts are checked before Raft

Reasoned, not measured against the alternative. Checking in the state machine would put refused
transactions, more than half at high skew, on three disks, and make the record of recent writes part
of every snapshot. At the leader the record can be lossy: four writes to a bucket, where a key that
has dropped out is no newer than the oldest that is left. That thread took 0.38 cores for 1.1 million
attempts a second. With each commit node pinned to one CPU, a run still verified 574,000 a second,
against 784,000 unpinned, so one leader is not the ceiling on this machine.
