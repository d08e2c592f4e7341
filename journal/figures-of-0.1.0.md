# The figures of release 0.1.0

These were measured on the first audit, which [one audit](one-audit.md) replaced, at the commits that each section names.
Several of the misses below led to that redesign. [Performance](../docs/performance.md) has the current figures.

| target | measured | met |
|---|---|---|
| 600,000 verified transfers a second at skew 0.6, and 320,000 at 0.9 | [top speed](#top-speed) | yes |
| 50,000 verified transfers for each CPU-second of the harness | [top speed](#top-speed) | yes |
| 60,000 a second for 5 minutes in 8 cores and 16 GB, store included | [the full load](#the-full-load) | yes |
| every bug named within 10 s, also with a third of the harness down | [naming](#time-to-name-a-bug) | in all 240 runs, with [two limits](#with-harness-nodes-down); one run on a [starved machine](#on-a-starved-machine) took 11.2 s |
| 60,000 a second on 24 one-core machines | [fleets](#fleets) | on 16; the run on 24 averaged 4% less |
| 60,000 a second on 1,000 machines | [the largest run](#the-largest-run) | not tried; on 449, after warm-up |
| a night's transfers with flat memory and disk | [a night](#a-night) | disk is flat; memory is bounded |
| 99% of the campaign conclusive, and no run wrong | [campaign](#campaign-and-promise-check) | yes |
| a snapshot of 2,000,000 accounts on four copies in 0.5 s, under load | [snapshots](#snapshots) | at the full load on 32 cores; otherwise only at the median |

## Method

Unless a section says otherwise, figures come from one otherwise idle virtual machine: 32 AMD EPYC cores, 125 GB,
one ext4 disk, OpenJDK 17.0.15. The reference store runs on the same machine, and every fsync is real.

The **full load** is [full.toml](../examples/full.toml): 400 workers, 2,000,000 accounts, skew 0.9, 60,000 committed transfers a second,
23 processes. Full-load runs went two to four at a time, each pinned to 8 cores, sharing the disk.
Each case was run once unless a range is given, and no run is left out.

```sh
python3 tools/bench                                     # lists the cases
python3 tools/bench 'third/*' --cores 0-7 --cores 8-15  # two at a time, 8 cores each
```

The script gives a figure only if the run's verdict is right. For a bug, that means one entry, at the commit and on
the copies in `planted.jsonl`, which `replay` reproduces.

## Top speed

`./ledgerwatch run examples/benchmark.toml`, or `python3 tools/bench 'max/*'`: 60 s of load on all 32 cores.
Median and range of three runs of commit `565372f`. The time includes warm-up and the closing audit, and the CPU includes start-up.

| | skew 0.6 | skew 0.9 |
|---|---|---|
| verified transfers a second | **857,873** (849,562 to 863,507) | **633,001** (606,408 to 637,825) |
| verified for each harness CPU-second | 130,993 (126,809 to 132,419) | 97,212 (91,966 to 99,384) |
| share of attempts that commit | 79% | 36% |
| CPU-seconds: workers, log, auditors | 164, 84, 152 | 182, 98, 117 |
| CPU-seconds: commit nodes, storage nodes | 160, 410 | 145, 328 |
| memory: all processes, largest node | 21.3 GB, 1.2 GB | 19.6 GB, 1.1 GB |
| slowest 1% of waits in the median second; longest wait | 98 ms; 411 ms | 75 ms; 286 ms |

A run uses about half of the cores. See the journal for [what limits it](throughput.md), and for the comparison with `first-run`.

### Against pgbench

`pg_virtualenv -o fsync=on -o shared_buffers=2GB python3 tools/bench/pgbench.py --seconds 8`: PostgreSQL 15.18 on loopback, 2,000,000 accounts,
skew 0.6, 64 clients on 4 threads, prepared statements. Median and range of three runs.

| a transfer is | transfers a second | for each client CPU-second | the harness does |
|---|---|---|---|
| one call of a function | 44,721 (43,182 to 45,155) | 23,028 (22,419 to 23,267) | 5.7 times as many |
| separate statements | 19,160 (18,476 to 19,833) | 5,611 (5,505 to 5,647) | 23 times as many |

Both debit, credit and write a receipt, but the jobs differ. The harness also logs every intent and outcome on three disks, repeats
the work for attempts that abort, and checks every commit on four copies; pgbench records and checks nothing. In the harness's favour,
it sends thousands of transfers in a message, where pgbench pays a round trip for each statement. That saving shrinks at an ordered rate:
at the full load the harness verifies 34,872 for each CPU-second. The rates say nothing about PostgreSQL against the reference store.

## The full load

`python3 tools/bench five-minutes --cores 0-7`, on commit `2862ae8`. It passes, with no pause.

| | |
|---|---|
| committed a second, of 60,000 ordered | 59,834 |
| verified | 17,950,302 transfers, of 26,725,395 attempts |
| cores used: harness, store | 1.7, 2.0, start-up included |
| peak memory: all processes, largest node | 6.8 GB, 0.52 GB |
| slowest 1% of waits in the median second; longest wait | 29 ms; 223 ms |

### Small banks

`python3 tools/bench 'hot/*' --cores 0-7`, on commit `f9bd473`: the full load for 30 s on a few accounts, with [chained transfers](chained-transfers.md). All pass.

| accounts | committed a second | attempts for each commit | slowest 1% in the median second; longest wait |
|---|---|---|---|
| 8 | 60,137 | 3.1 | 34 ms; 125 ms |
| 100 | 59,933 | 2.8 | 45 ms; 158 ms |
| 10,000 | 60,157 | 1.8 | 49 ms; 86 ms |

A lost request breaks the chains behind it. With `lost-replies` and node faults, the promise check's banks of 8 and 100 accounts reach
63 to 74% of 3,000 and 5,000 a second.

## Snapshots

The time to read, tally and compare every account on all four copies, under load, after the first 10 s.

| accounts | load | cores | median | slowest | snapshots |
|---|---|---|---|---|---|
| 2,000,000 | 60,000 a second | 32 | 167 and 187 ms | 242 ms | 21 in two runs |
| 20,000,000 | 60,000 a second | 32 | 998 and 1,281 ms | 1,341 ms | 11 in two runs |
| 2,000,000 | 60,000 a second, for 5 minutes | 8 | 197 ms | 902 ms | 138 |
| 2,000,000 | 60,000 a second, for 30 s | 8 | 410 ms | 578 ms | 10 |
| 2,000,000 | top speed, skew 0.9 | 32 | 242 to 254 ms | 484 ms | 78 in three runs |
| 2,000,000 | top speed, skew 0.6 | 32 | 388 to 436 ms | 839 ms | 82 in three runs |

The first two rows are `python3 tools/bench 'audit/*'`, on commit `f1b010c`. Ten times the accounts take 6 to 7 times as long, and 9.6 GB
in all against 6.2 GB. The target of 0.5 s holds at the full load on 32 cores. The slowest snapshots miss it by 0.4 s on 8 cores, and by 0.34 s
at top speed. There each storage node scans on the one thread that also applies commits, and must undo every change since the snapshot's version.
On 8 cores the likely cause is the wait for a core; that was not profiled.

## Time to name a bug

Seconds from when a strike became visible. In every run in the tables, the commit and the copies were exact and the evidence replayed.
A run of wrong reads counts as named when the first of them is. Unless another is named, the runs are of commit `f9bd473`.

### With no fault

`./ledgerwatch selftest examples/full.toml --set duration=30s --jobs 2`, on 16 cores. All 22 rows hold: the clean run and four
controls pass, and `history-collected` is inconclusive.

| bug | check | copies | to report | to name |
|---|---|---|---|---|
| `lost-update` | commits | all | 0.2 | 0.7 |
| `torn-replication` | commits | replica-2 | 0.3 | 0.7 |
| `skipped-stream-entry` | agreement | follower | 0.3 | 0.8 |
| `duplicated-stream-entry` | agreement | follower | 0.3 | 1.4 |
| `lost-acked-commit` | ledger | all | 0.4 | 0.9 |
| `silent-corruption` | commits | replica-2 | 0.3 | 0.9 |
| `torn-commit` | commits | all | 0.5 | 1.1 |
| `aborted-but-applied` | ledger | all | 0.5 | 0.9 |
| `applied-twice` | ledger | all | 0.6 | 1.0 |
| `misrouted-credit` | commits | all | 0.4 | 1.0 |
| `skipped-replica-entry` | agreement | replica-2 | 0.4 | 0.8 |
| `late-leg` | commits | replica-2 | 0.3 | 0.8 |
| `reordered-stream-entry` | agreement | follower | 0.4 | 1.2 |
| `bit-rot` (no commit to blame) | agreement | replica-2 | 0.9 | 2.3 |
| `premature-snapshot` (no commit to blame) | total | replica-2 | 0.5 | 0.9 |
| `collected-snapshot` (no commit to blame) | probe | replica-2 | 0.5 | 0.9 |

`python3 tools/bench 'bug/*' long/delay-40s`. All but the last ran on 8-core virtual machines, one run at a time on each.

| case | to report | to name |
|---|---|---|
| the first of 100 lost updates | 0.4 | 2.1 |
| `torn-replication`, with a total that does not divide evenly | 0.3 | 1.1 |
| `bit-rot` on the primary | 0.8 | 2.0 |
| `torn-replication`, `silent-corruption` or `late-leg` on the primary | 0.3 to 0.7 | 0.9 to 1.5 |
| `premature-snapshot` on the primary | 0.8 | 1.4 |
| `lost-update` with `audit_delay = "40s"`, behind 2,496,571 commits | 40.5 | 41.1 |

### With harness nodes down

`python3 tools/bench 'third/*' 'worst/*'`, on the same 8-core machines. Each row is 48 runs: all 16 bugs, with the nodes killed, paused and cut off.
Each fault lasts 13 s, so the name comes while it holds. Half of the thirds are a third of each role, hit before the strike. The others are any 4 of the 12 nodes, hit as it comes.

| nodes | hit, in seconds from the strike | slowest report | name: median, slowest |
|---|---|---|---|
| a third | -1.7 to 0.1 | 3.1 | 1.4, 4.6 |
| every auditor | -2.4 to -1.2 | 2.8 | 2.3, 6.9 |
| every auditor | -1.0 to 0.3 | 4.1 | 4.3, 8.3 |
| the leader | -0.5 to 0.2 | 3.3 | 3.8, 6.2 |
| every log node | 0.5 to 1.1 | 3.2 | 2.8, 4.0 |

The last row includes an `audit_delay` of 2 s, which makes sure that the log is gone before the audit gets to the strike. The slowest is `bit-rot`, which needs whole snapshots.

The same 240 cases on commit `2013e5e` had a slowest name of 9.4 s, and **two misses**. Both ended inconclusive, and each shows a [limit](../docs/guarantees.md#limits) of that release.

| miss | in release 0.1.0 |
|---|---|
| `aborted-but-applied`, whose reply reached a worker that had just been paused | It is named once the worker wakes: after 14 to 15 s, for a pause of 13 s. If that worker is killed, the reply is lost with it. |
| `premature-snapshot`, just after the leader and two log nodes were cut off | It can happen again. Load stopped, so reads were wrong only for a moment, and no leader was there to probe. |

### On a starved machine

Commit `672fc5b` was measured while the virtual machine's cores spent 12 to 13% of the time waiting for their host.
No verdict was false and no commit misnamed, but two runs missed their mark. Neither was repeated.

| run | result |
|---|---|
| the selftest, with `--jobs 4` on 32 cores | All sixteen bugs are named, in 0.9 to 3.6 s. **21 of 22 rows hold**: `failover` is inconclusive, with 1,382,067 commits of the 1,440,000 that a pass needs. |
| `bit-rot` on the primary | Reported in 3.1 s, and **named in 11.2 s**, 1.2 s over the target. |
| the six other `bug/*` cases | Named in 1.2 to 2.8 s. |
| `long/failovers` | Passes at 49,422 a second, with 31,525 unknown outcomes settled. The longest wait is 3.1 s. Snapshots take 1.2 s at the median, and 2.6 s at most. |

## Waits around a failure

`python3 tools/bench 'waits/*' 'down/*'`, on commit `f9bd473`: one node fails 12 s into the full load, for 7 s. Every run passes, and averages
over 59,500 a second. Figures cover the fault and the 5 s after it. A wait is from a transfer's intent to its outcome, on the slowest
worker node that still reports, so it leaves out the transfers of a worker node that is itself down.

| node | fault | slowest 1% in the median second | longest wait |
|---|---|---|---|
| a log node | kill | 68 ms | 148 ms |
| | kill, for good | 94 ms | 97 ms |
| | pause | 56 ms | 75 ms |
| | partition | 61 ms | 86 ms |
| | wipe | 92 ms | 116 ms |
| the lead auditor | kill | 72 ms | 96 ms |
| | kill, for good | 106 ms | 139 ms |
| | pause | 50 ms | 79 ms |
| | partition; the run records a pause of 0.8 s | 84 ms | 124 ms |
| a worker node | kill | 72 ms | 114 ms |
| | pause | 48 ms | 123 ms |
| | partition | 62 ms | 1,409 ms |
| a storage node of the primary | kill | 88 ms | 125 ms |
| a storage node of a replica | kill | 54 ms | 92 ms |

`long/failovers` kills each commit node in turn. It passes at 60,431 a second, and its longest wait is 573 ms.

The longest gap in commits when the commit leader fails, as traced on a storage node, over 5 to 7 failovers for each cell on a busy machine:

| the leader is | the default plan, 4 cores | the full load, 8 cores |
|---|---|---|
| killed | 0.27 to 0.37 s | 0.17 to 0.52 s |
| paused | 0.71 to 0.81 s | 0.68 to 0.84 s |
| cut off | 0.64 to 0.85 s | 0.52 to 0.72 s |

## Unknown outcomes

`python3 tools/bench 'long/unknown*'`, on commit `f9bd473`: a minute of the full load. Every 10 s two worker nodes are killed and one is cut off,
and every 20 s a commit node is killed.

The clean run passes at 58,490 a second, with 29,047 unknown outcomes, all settled. The longest wait is 3.0 s.
Under the same faults, one `lost-acked-commit` is named in 0.7 s.

## Losses for good

`python3 tools/bench 'lost/*'`, on commit `f9bd473`, with `max_pause = "10s"`. Each run is inconclusive, and none blames the store.

| lost | seconds to pause | seconds to the verdict | reasons |
|---|---|---|---|
| every worker node | 1.5 | 13.2 | `load-lost` |
| two of three log nodes | 2.0 | 26.7 | `quorum-lost`, `closing-incomplete` |
| two log disks at once | 2.1 | 18.4 | `records-lost`, `closing-incomplete` |
| two of three commit nodes | 2.5 | 16.4 | `store-unavailable` |

## Commands

`python3 tools/bench 'commands/*'`, on commit `f1b010c`, in seconds. Each command's time includes starting a JVM.
The larger case ran three times, once on `672fc5b`.

| | 10,000 accounts, 34,916 transfers | 2,000,000 accounts, 1.9 million transfers |
|---|---|---|
| `run`, until load starts | 5.3 | 5.1 to 5.9 |
| `balances`, under load | 1.0 | 1.6 to 1.9 |
| `history`, with `keep_log` | 0.7 | 1.9 to 2.1 |
| `replay` | 0.7 | 0.7 |
| `status` | 0.7 | 0.7 |
| from the last report's time stamp, through writing it, to exit | 0.05 | 0.03 |

Start-up is the slowest. It takes 6.2 to 9.2 s with 20,000,000 accounts, and 10 to 18 s on 8 cores beside other runs.
`taskset -c 0-1 ./ledgerwatch demo` takes 54 s on 2 cores, once built.

## Fleets

Separate virtual machines with one core and 4 GB each, 2 to 4 ms apart. Their traffic goes through tunnels that use that same core, and their
processors differ by up to a factor of two. Every host ran `ledgerwatch run PLAN --host NAME`, with the counts of nodes left to the plan.
Each figure is one run and includes warm-up. The runs are of commit `2790407` unless another is named.

### The full load, and the top rate

| machines | committed a second, of 60,000 ordered for 60 s | verified a second at `rate = "max"` and skew 0.6, for 45 s |
|---|---|---|
| 6 | 38,743: inconclusive, too little load | |
| 8 | 58,362 | |
| 12 | 55,723 | 108,729 |
| 16 | **61,399** | |
| 24 | 57,485 | 144,678 |
| 50 | | 145,878 |
| 100 | | 178,277 |

All but the first passed. 16 is the fewest that averaged 60,000; 12 and 24 reached it after warm-up, and 8 came within 3%.
The top rate hardly grows past 24 machines. The one commit leader is the ceiling, at 130,000 to 225,000 a second on such a machine;
the [journal](fleet-scaling.md) has the other runs and the design that would lift it.

### Faults of real machines, at the full load

| machines | faults | result |
|---|---|---|
| 24, commit `9e1e30d` | power loss, which drops unsynced writes, on a log node, a commit node, all three log nodes, then all three commit nodes | pass; 5,390,767 verified, 23,510 settled after doubt; two pauses of under 10 s |
| 30, commit `0ec7bc0` | clocks from 10 minutes behind to an hour ahead; a log disk and a commit disk at 20 operations a second; one-way partitions in each direction; a log machine replaced by an empty one | pass; 60,081 a second; one pause of 9 s |

### The largest run

**449 machines**, 200,000,000 accounts, 400 workers on 179 worker nodes, 100 auditors, 160 storage nodes. A run on 1,000, with a machine for each worker, has not been made.

| | |
|---|---|
| a clean run of 120 s | pass on all 449 hosts; 6,861,222 verified |
| committed a second, of 60,000 ordered | 57,177 over the whole run, which misses by 5%; 60,400 after the first 28 s of warm-up |
| the last snapshot, of 800,000,000 rows | 1.1 s |
| largest node | 557 MB |
| `lost-acked-commit`, with 99 of the 297 harness machines cut off by the network | named exactly in 2.2 s, and replayed |

## A night

Eight hours' worth of transfers at `rate = "max"` and skew 0.6, on 20 cores of a busy 32-core machine, commit `d173480`. It had the recurring faults of
[night.toml](../examples/night.toml), shortened to between 3 and 10 s, and one `lost-update` armed after 1.735 billion commits.

| | |
|---|---|
| committed | 1,740,138,904 in 38 min 42 s; 748,336 verified a second |
| faults | 23; 209,771 outcomes settled after doubt; 14 pauses, 59 s in all |
| the bug | named exactly, at version 1,739,407,273, in 1.0 s, and replayed |
| largest node | 2.2 GB of memory, 0.93 GB of disk, 83 file handles |
| largest report | 246 KB of JSON, 35 KB of HTML |

![Memory, disk, file handles and report size over 1.74 billion transfers](night.png)

Disk, file handles and reports are flat. Resident memory is bounded but not flat: heaps grow towards their limits and are not given back.
After 30 minutes, none of the nine nodes sampled held more than 0.21 GB of live objects. Each restart of a worker node leaves about 1.3 MB of dead receipt slots on each copy.

## Campaign and promise check

Both are of commit `762f5be`.

`./ledgerwatch campaign --seeds 1..203`, spread over seven 8-core virtual machines, two runs at a time on each. It had 333 faults and 7,096 outcomes settled after doubt, and it holds.

| | no bug | a bug |
|---|---|---|
| right | 99 | 99 |
| wrong in any way | 0 | 0 |
| inconclusive, with a fault that never ends | 3 | 2 |
| inconclusive, though every fault ended | 0 | 0 |

All 183 runs whose faults all end were conclusive, and so were 15 of the other 20. Bugs were named in 0.8 s at the median, and in 4.2 s at worst.
The [journal](campaign.md) has the earlier campaigns, and 420 more seeds.

`python3 tools/promises --jobs 6`, on 16 cores of a busy machine: the [independent check](../docs/promise-check.md) found every promise kept in all 88 scenarios, in one run.

## Real stores

`./ledgerwatch run examples/etcd.toml` and `examples/mongodb.toml`: three members on one machine, 20,000 accounts, skew 0.6. One run each.

| store | 30 minutes at a fixed rate | audit lag: median, most | the harness's share of the CPU |
|---|---|---|---|
| etcd 3.4.23 | pass; 1,768,054 transfers, 982 a second | 2.5 s, 4.0 s | 46% |
| MongoDB 8.3.7 | pass; 888,792 transfers, 494 a second | 2.7 s, 5.8 s | 25% |

Those ran on a heavily loaded 32-core machine. With `--set load.rate=max --set duration=45s` and 12 cores of its own, on commit `a7f5f6d`,
etcd verified **3,292** transfers a second, with 40% of the CPU in the harness, and MongoDB **1,500**, with 31%.

Of 17 kinds of edit made from outside, each was named within 2.6 s.
