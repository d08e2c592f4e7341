# Throughput

## The problem

Rare bugs are found in proportion to the commits checked. The aim was 600,000 verified transfers a second at skew 0.6 and 320,000 at 0.9,
on 32 cores, with no check, fsync or quorum weakened.

## The whole system, commit by commit

`examples/benchmark.toml`, 60 s of load, on an idle 32-core AMD EPYC virtual machine. Every run passed, and every run is listed.
The middle two commits ran alternately. The outer two ran on another such machine.

| commit | verified a second, skew 0.6 | skew 0.9 | microseconds of CPU a transfer at 0.6: harness, storage nodes, commit nodes |
|---|---|---|---|
| `9e1e30d`, the first that ran end to end | 562,126 | 488,535 | 11.1, 13.7, 4.6 |
| `2862ae8`, `first-run` | 723,310, 835,607, 817,285 | 615,029, 509,121, 636,695 | 7.9, 8.1, 3.2 |
| `565372f` | 849,562, 863,507, 857,873 | 633,001, 606,408, 637,825 | 7.6, 7.8, 3.0 |
| `f1b010c` | 922,132 | not run | 7.2, and 10.3 for the store |

**Most of the speed was in the first design.** Before any tuning of the whole, it reached 94% of one target and passed the other.
Everything travels in batches, and the checks compare tallies that add, so no message is sent for a single transfer.

**Tuning then added about half.** The steps were measured one at a time, each in its own entry:

| bottleneck | change | entry |
|---|---|---|
| too few transfers in flight for the length of a round | 8,192 on a node, in two rounds | [rounds](worker-rounds.md) |
| the commit leader waited for its followers before it began the next entry | four entries in flight | [commit pipeline](commit-pipeline.md) |
| cache misses on a storage node's one table thread | fixed headers, prefetching, huge pages | [table](multi-version-table.md) |
| a log node's messages and fsyncs, not its records | 5 ms between messages | [log](log-speed.md) |

**We claim no gain over `first-run`.** The median of `565372f` is 5% higher at skew 0.6 and 3% at 0.9. But in the two rounds that hold the slow runs of
`first-run`, the machine's cores waited 43 and 103 s for their host, against 7 to 14 s in the other four. The one run of `f1b010c`, which has twice the receipt
slots, is 13% higher, on a different machine, and was not repeated.

## What limits it now

At skew 0.6 all nodes together use about 16 of the 32 cores, so the machine is not the limit. The storage nodes take 42% of the CPU, 0.85 cores each
on average, and each has one thread that applies commits, answers the workers' reads and serves the audit. That thread on the primary is the likely ceiling:
an earlier profile had it 70% busy at 627,000 a second. It was not profiled at this rate, and more shards were not tried here.

At skew 0.9 the limit is conflicts. Only 36% of attempts commit, so the workers and the log handle 1.76 million attempts a second, against 1.1 million at 0.6.

## More nodes on one machine

With the checks of reads added, one run of 30 s for each row, on 32 cores. In the first three, the cores waited 40, 23 and 10 s for their host; in the others under 2 s.

| skew | shards, worker nodes, log groups, auditors | verified a second | cores busy | the busiest primary's thread |
|---|---|---|---|---|
| 0.6 | 2, 6, 1, 3 | 631,954 | 18 | 79% |
| 0.6 | 4, 8, 1, 3 | 716,713 | 24 | 59% |
| 0.6 | 4, 12, 2, 3, and twice the slots | 739,851 | 26 | 59% |
| 0.6 | 6, 12, 2, 4, and twice the slots | 715,778 | 26 | 44% |
| 0.6 | **3, 8, 1, 4** | 937,757 | 23 | 80% |
| 0.9 | 2, 6, 1, 3 | 619,063 | 16 | 73% |
| 0.9 | 4, 12, 2, 3, and twice the slots | 637,428 | 25 | 58% |
| 0.9 | 3, 10, 1, 3 | 679,840 | 21 | 68% |

The marked row is now what a large machine gets. Its last 10 s ran at 1,170,000 a second. There the cores went to:

| threads | cores |
|---|---|
| the tables of the 12 storage nodes | 7.3 |
| auditors, reading and tallying | 2.2 |
| workers, and their sockets | 2.7 |
| compilers | 2.0 |
| commit nodes | 1.5 |
| log nodes | 1.3 |

No one thread is the ceiling any more: more nodes take more cores and verify less. At this cost for a transfer, 1,500,000 a second would need 29 of the 32
cores, with no warm-up. Reaching it takes less work for each commit, on four copies and in their audit, and that was not found.

## Low rates cost more for each transfer

At 60,000 a second the harness spends 29 microseconds on a transfer over five minutes, against 7.6 at top speed. Rounds are smaller, and
snapshots cost the same whatever the rate. Warm-up is the other part: a 30 s run took 132 CPU-seconds in the harness, and a run ten times as long only 514.
So a short run on 8 cores mostly measures warm-up. Its slowest 1% of waits was 101 ms, against 26 ms on 32 cores and 29 ms in the long run.

## Open

When the lead auditor is lost at the full load on 8 cores, the longest transfer wait is 0.8 to 1.2 s, in all five runs. With a log node lost it is at most 0.24 s.
We expected the reverse, since transfers pass through the log and not through the leader.
