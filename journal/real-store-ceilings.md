# How near a run can come to a bare client

## The problem

The aims on etcd, MongoDB and Galera are 90% of a bare client's rate, and a fifth of the CPU in the harness. [Runs of 25 s](figures-before-0.4.0.md#real-stores) miss both. Could any harness that makes these checks meet them?

## What a transfer costs

Milliseconds of CPU, from the medians of those runs. A run's figures include start-up, and its store includes the follower.

| | etcd | MongoDB | Galera |
|---|---|---|---|
| bare: store, client | 0.81, 0.26 | 2.9, 0.54 | 1.9, 0.37 |
| verified: store, harness | 1.86, 1.24 | 4.7, 2.7 | 2.3, 1.35 |
| cores that the bare client and its store keep busy | 5.6 of 16 | 13.8 of 16 | 10.3 of 32 |

On etcd, a bare transfer is 21 operations on rows over three members: 3 reads, 9 comparisons and 9 writes. Verifying it adds 38: 12 events of watches, 9 earlier values, 9 rows read back, and 8 rows of snapshots.
MongoDB is read in the same way. Galera's binlog brings the earlier values with it, and it cannot read the past, so its members do little more.

## The rate

- **MongoDB is short of cores.** If the harness cost no more than the bare client, the members' added work would still leave 3.44 / 5.24, or 66%. A run reaches 54%. With 32 cores it verified 4,073 a second, in one run of 15 s.
- **etcd is not**: 32 cores gave 4,096. Its members do 2.3 times the work, and reads share their index and buffers with the one thread that applies commits. That this is the limit was not shown. A run commits 74% of the bare rate.
- **Galera** commits 89% of the bare rate. The closing audit takes 1.5 s, which is the rest. A run of five minutes should come near 90%; none was made.

## The harness's share

A fifth of the whole is a quarter of the store's CPU.

| milliseconds for a transfer | etcd | MongoDB | Galera |
|---|---|---|---|
| allowed | 0.47 | 1.2 | 0.57 |
| sending it, as the bare client does | 0.26 | 0.54 | 0.37 |
| beats, facts and polls, at 0.55 cores | 0.15 | 0.25 | 0.15 |
| left for the log, all reading, and start-up | 0.06 | 0.4 | 0.05 |

Starting nine JVMs took 45 CPU-seconds on busy cores, which would be 0.45 to 0.8 ms here. So the aim is out of reach in a short run. In a long one it would need clients that cost a fraction of these libraries.

## The profiles

Shares of the harness's CPU under load, at `"max"` on 4 busy cores with the quick compiler. Those of MongoDB and Galera are from before [the second feeds and the binlog's wake-ups](small-machines.md) went.

| | etcd | MongoDB | Galera |
|---|---|---|---|
| sending transfers, in the store's client | 8% | 18% | 20% |
| reading, in the store's client | 28% | 22% | 19% |
| calls between nodes, beats and facts | 30% | 30% | 35% |
| compilers, the launcher, the log and the rest | 34% | 30% | 26% |

In etcd's members, reads of rows took 21%, applying commits 25%, and Go's collector 14% beside 23% in allocation. In the Galera worker, over half went to the socket, for five round trips a transfer.
No function of ours stood out, once `Keys.name` had lost its `String.format`.

## Not built

- Earlier values taken from the feed itself would save 9 of the 38. They would no longer show a row that changed with no event.
- Clients of our own for gRPC and MongoDB. They would speed the bare client up as much, and are a great deal of code to trust.

## Galera beside a bare client

One idle machine with 32 AMD EPYC cores, the throwaway cluster, and 200,000 accounts at skew 0.6. Median and range of three runs of 25 s, taken in turns.
The bare client sends the same transactions with no log and no audit.

| | transfers a second | CPU-seconds: client or harness, store | share outside the store |
|---|---|---|---|
| bare client, committed | 4,473 (4,110 to 4,523) | 41, 217 | 16% |
| a run, verified | 3,746 (3,669 to 4,066) | 134, 227 | 37% (37 to 38%) |

A run verifies 84% of the bare rate at the median, and 84 to 90% in the three pairs. Its CPU time includes start-up.
The aims of 90% of that rate, and of at most a fifth of the CPU in the harness, are both **missed**.

```sh
python3 tools/bench/bare.py examples/mariadb.toml --seconds 25 --shape 12x32 --set load.skew=0.6 --set load.workers=64 \
  --set bank.accounts=200000 --set bank.total=200000000
```

## MySQL beside a bare client

A run verifies no more than the replicas apply, and each has one thread that hands out all commits. The bare client does not wait for them. The aim of 85% of its rate is **missed**.
These are transfers a second over 25 s, on 32 AMD EPYC cores with a throwaway 8.4.2.

| | bare, committed | bare, until every member had them | a run, verified |
|---|---|---|---|
| semi-sync, median of three | 9,386 | 2,872 (one run of 10 s) | 2,011, or 21% |
| group, one run | 3,699 | 2,775 | 1,844, or 50% |

```sh
python3 tools/bench/bare.py examples/mysql.toml --seconds 25 --shape 12x32 --set load.skew=0.6 --set load.workers=64 \
  --set bank.accounts=200000 --set bank.total=200000000
```

### Settings for the replicas

No setting that was tried closes the gap. That plan ran for 25 s on d048de5b, three at a time on 10 cores each, with `store.settings` as below. Median and range of three runs, which all passed.
Every commit was still synced, and the replicas still ended 4 to 6 s behind.

| setting | verified a second |
|---|---|
| none, so 16 appliers | 1,384 (1,375 to 1,408) |
| `replica_parallel_workers = 64` | **1,556** (1,519 to 1,629) |
| that, with `binlog_group_commit_sync_delay = 1000` and `binlog_transaction_dependency_history_size = 250000` | 1,459 (1,458 to 1,484) |
| `performance_schema = OFF` | 1,433 (1,397 to 1,480) |
| `replica_checkpoint_group = 8192` and `innodb_redo_log_capacity = 512M` | 1,373 (1,354 to 1,376) |
| `binlog_transaction_compression = ON` | 1,369 (1,360 to 1,378) |

Commit 4a4ed96e makes 64 appliers the default, for their 12%. **It is not in the product**: it is untested under faults, in a group and on a small machine.

## PostgreSQL beside pgbench

`python3 tools/bench/postgresql.py` at `"max"`, on 32 AMD EPYC cores. Median and range of three runs in turn, which all passed. The aims of 120,000 in batches, and of 95% of pgbench, are **missed**.

| a second | committed | verified |
|---|---|---|
| 0.3.0, `wait_for = "batch"`, 24 s | 92,182 (83,118 to 98,344) | 79,208 (68,260 to 84,019) |
| 96f8d217, the same | 93,621 (91,204 to 97,671) | 79,548 (78,901 to 86,237) |
| 96f8d217, `"transaction"`, 20 s | 21,887 (21,587 to 23,345) | 18,865 (18,464 to 20,449), or 69% |
| `pgbench --depth 1 --clients 128 --seconds 8` | 27,171 (26,093 to 29,605) | |

The audit never set the pace. Runs this short lose an eighth to the close, of 3 to 4 s, and more to their first 4 s. Once warm, batches commit about 105,000 a second, with 15 cores in the primary's backends.
With `"transaction"` half the cores are idle, and most writers wait for a standby.

## Two minutes against pgbench, in 0.6.0

Short runs were thought to understate the share, since they count the warm-up. But pgbench also gains from a longer run, and the share stayed at 67%; [the manual](../docs/performance.md#postgresql) has the rates.
Even the last 20 s of a run commit only about 23,000 a second. A committed transfer costs about 0.53 ms of the servers' CPU and 0.2 ms of the harness's, where pgbench's costs the servers 0.32 ms. A tenth of the attempts abort, and pgbench has no conflicts. Nothing was changed for this.
In one of the three runs with a journal, half of the attempts aborted, at the same verified rate. The cause was not looked for.
