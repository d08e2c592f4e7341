# Figures of the builds before 0.4.0

The manual had these until 0.4.0. [Performance](../docs/performance.md) has those that were measured again.

## Method

Unless a section says otherwise, figures come from one otherwise idle virtual machine with 32 AMD EPYC cores and OpenJDK 17. The store runs on
the same machine, and every fsync is real. A verified rate includes warm-up and the closing audit, and CPU time includes start-up.
Figures that name no build are of those between 0.2.0 and 0.3.0, up to 93db462a, but for your own ledger, large banks and the largest fleets, which are later. [Another entry](cost-of-ending-wrong-answers.md) has what the fixes since then cost.

The **full load** is [full.toml](../examples/full.toml): 400 workers, 2,000,000 accounts, skew 0.9, and 60,000 committed transfers a second.

## Short runs and commands

| | 0.3.0, one run | after [the changes](short-runs.md) |
|---|---|---|
| `./ledgerwatch run`, with its 10 s of load; two runs | 19.4 s, 109 CPU-seconds | **15.3 and 15.6 s, 53** CPU-seconds |
| the first, which writes [the cache](../docs/first-run.md#the-cache) | | 16.8 s, 66 CPU-seconds |
| seconds of load for each second of `campaign examples/postgresql.toml` on six cores, in its first two minutes | 0.49 | **1.0**, with two runs at once, which fill those cores |
| cores of the harness at 100 transfers a second, beside that campaign | 0.6 | 0.8 |

The first two rows were measured with later compiling, which saved 1 to 3 CPU-seconds and is not in use.

Seconds, one run each on three busy cores. The large run has 2,000,000 accounts and 3,500,000 transfers, and lost 1,600,000.

| command | small input | large input |
|---|---|---|
| `check`, `status`, `replay` | 0.9 to 1.2 | 0.7 to 0.9 |
| `collect` | 2.4 | 1.7 |
| `history` | 1.2 | 7.4 |
| `balances` | | 25, while the load fills those cores |
| `trend` | 1.1 | 1.8 for 365 nights |
| the end of the run | | 47 after the loss was reported |
| `doctor` | 11 to 17, with the store's start | |
| `shrink` | 192, for nine runs | |

The journal has [what each change gained](short-runs.md).

## Top speed

`./ledgerwatch run examples/benchmark.toml --set duration=30s`, on the reference store at skew 0.6. Median and range of three runs, in turn with 0.3.0 on a busy host. All passed.
[Single runs since](own-rows-and-one-tally.md) show no change beyond the noise.

| | 0.3.0 | before commit groups |
|---|---|---|
| verified a second, on 32 cores | 694,338 (619,171 to 756,816) | **717,317** (697,050 to 778,997) |
| the harness's CPU-seconds in those runs | 433 (426 to 433) | 379 (378 to 388) |
| verified a second, on 6 cores | 86,250 (75,654 to 86,667) | **190,064** (178,943 to 206,702) |

On 32 cores the rates differ by less than the noise. If the store sets the pace and over a third of the attempts abort, the report says so: add accounts, or lower the skew.
The journal has [what limits the rate](throughput.md), and [what each change gained](cheaper-reading.md).

## Real stores

A bare client sends the same transactions through the same adapter, on as many connections, with no log, audit or follower. Median and range of three runs, with 20,000
accounts at skew 0.6. The two stores ran at the same time, each on 16 cores.

```sh
python3 tools/bench/bare.py examples/etcd.toml --cores 0-15 --seconds 25 --shape 8x32
python3 tools/bench/bare.py examples/mongodb.toml --cores 16-31 --seconds 25 --shape 8x32
```

| a second | etcd 3.4.23, one run of 500fc9fc | MongoDB 8.3.7 |
|---|---|---|
| bare, 8 clients that read for 32 transfers at once | 6,058 | 4,039 (3,749 to 4,052) |
| verified | **3,796** | **2,197** (2,197 to 2,497) |
| share of the bare rate; in the worst pair | 63% | 54%; 54% |
| the harness's share of the CPU | 48% | 36% (34 to 37%) |

[Sharded MongoDB](../docs/shards.md), with `--seconds 45 --set store.options.shards=N`, on 16 cores each:

| a second | two shards | four shards |
|---|---|---|
| bare | 532 (452 to 556) | 380 (316 to 395) |
| verified | **379** (325 to 385) | **264** (221 to 267) |
| share of the bare rate; in the worst pair | 71%; 69% | 69%; 68% |

Another entry has [Galera, MySQL and the ceilings](real-store-ceilings.md).

## PostgreSQL

`python3 tools/bench/postgresql.py TRIAL` runs [postgresql-full.toml](../examples/postgresql-full.toml) on 15.18: three members, 400 workers, 2,000,000 accounts, skew 0.6, `wait_for = "batch"`.

| trial | result |
|---|---|
| `ledgerwatch --seconds 600`, one run | Passes at 60,000 a second: 59,947 committed, **59,447** verified, no pause, lag at most 10.9 s, on 14.8 cores. |
| `ledgerwatch --seconds 45 --set load.rate=max` | 85,808 committed (81,664 to 101,542) and **78,553** verified (72,072 to 91,740). The aim is 80,000. The host was short of CPU in the two slower runs. |
| that for 24 s, with `--set store.options.wait_for=transaction` | 22,206 committed, 19,941 verified, in one run of 500fc9fc. |
| `pgbench --depth 1 --clients 128 --seconds 12` | 28,116 committed, in one run just after that. It sends the same three writes in one pipeline, with no read and no check. |
| `"max"` for 40 s, with `--set store.options.subscriber=behind-standbys`, one run | 21,673 committed, 18,437 verified, lag at most 16 s. The apply worker fills its core at about 16,000. |
| `pgbench --clients 8 --seconds 20` with that subscriber and `--set store.settings.synchronous_commit=off`, one run | 74,346 applied. |
| `faults`: at 60,000, kills the primary, then a third of each harness role, then edits a balance | The rate is back within 4 s of the new primary, and dips to 44,000 to 52,000 for 2 s with the harness. The edit is named at its LSN in 0.4 to 0.6 s. |
| `tenant --seconds 120`: at 60,000, beside another user's open write transaction | Passes: 58,507 committed (58,332 to 59,739) and 55,984 verified, with the store at 53,000 to 56,000 near the end. Snapshots take up to 9 to 13 s, and the audit never lowers the rate. |
| `pgbench --tenant --seconds 120 --clients 24`, with `synchronous_commit` off, one run | Falls from 134,000 to about 60,000. |

Each is the median and range of three runs unless it says otherwise. The [journal](postgresql-feed.md) has the profiles and the ceilings.

On separate machines 3 ms apart, with the default `wait_for` and no option set, `"max"` for 90 s commits **10,234** a second (9,916 to 10,247) and verifies 9,618.
pgbench, with 200 clients for 30 s in turn with those runs, commits 10,133 (9,921 to 10,411). The primary and the harness had 8 cores each, and each standby 4.

## Your own ledger

`python3 tools/bench/ledger.py TRIAL --set store.options.ttl=5s` runs [the example ledger](../docs/ledger.md#4-break-one) on 32 cores: PostgreSQL 15.18 under Patroni with synchronous commits,
PgBouncer 1.18, 100,000 accounts, 1,000 fee accounts, 1% repeats and both checks. Each row is one run, all on one machine.

| trial | payments a second |
|---|---|
| `ledgerwatch --seconds 40` | 13,295 committed, **11,834** verified |
| `failover --seconds 70`, with a switchover | 12,259 committed, **10,944** verified |
| `pgbench --seconds 20 --clients 128`, which calls the same function | 11,938 committed |

PgBouncer's one core limits pgbench, which sends one payment in each round trip. The [journal](own-ledger.md#speed) has the figures with no pooler.

## A Kafka topic

`examples/followers/kafka.sh` on 32 cores, with 100,000 accounts and 64 workers, one run each. The connector had no transformation, `max.batch.size=8192`, and producer batches of 512 KB; `SERVER_FLAGS` gave the servers both compilers and 4 GB.

| records | asked for | committed | the audit's lag | the reader |
|---|---|---|---|---|
| without schemas, for 30 s | 20,000 a second | 19,400 | under 2.5 s | 28 CPU-seconds, 483 MB |
| with schemas and LZ4, for 12 s | 20,000 | 19,700 | grew to 5 s | 19 CPU-seconds, 469 MB |

After a pause of 37 s, the reader and the audit caught up at about 40,000 transfers a second.

## Large banks

`python3 tools/bench/large_bank.py TRIAL` runs [postgresql-large.toml](../examples/postgresql-large.toml): three members, 50,000,000 accounts, 500 transfers a second, five auditors.
`damage` changes one balance in a standby's file after 25 s of load, and `--kill` ends an auditor for good at that moment. Each row is one run.

| trial | opens in | a snapshot takes | result | largest auditor |
|---|---|---|---|---|
| `sound --set duration=70s --set store.settings.hot_standby_feedback=off` | 102 s | 6.7 s | passes; the close takes 37 s | 1.03 GB |
| `damage --kill auditor-2` | 101 s | 7.2 s | reported after 10.5 s | 1.02 GB |
| `damage --kill auditor-3` | 60 s | 7.7 s | after 9.1 s | 1.02 GB |
| `damage --kill auditor-5` | 100 s | 8.2 s | after 10.1 s | 1.03 GB |
| `damage --kill leader` | 71 s | 7.1 s | after 10.9 s | 1.10 GB |
| `sound --store mariadb`: 20,000,000 accounts, three auditors, on a busy host | 92 s | 6.6 s, at most 14.9 | passes at 404 a second; the close takes 32 s | 0.99 GB |
| `damage --store mariadb --kill auditor-2` | 78 s | 6.5 s | after 6.1 s | 1.01 GB |

Damage that a snapshot has just missed waits for the rest of it and the whole of the next, which would be about 20 s. When load starts, the run's slot holds under 90 MB of WAL.
The snapshots keep 20 cores busy: a row costs 0.6 µs in PostgreSQL and 0.3 in an auditor. [`check`](../docs/plan.md#counts-of-nodes) then reckoned with 0.4, the least that a server took, and 0.15.

With 7,000,000 accounts, in three runs each, taken in turns. Here the standby is stopped for the change.

| | opens in | a snapshot takes | reported after | largest node |
|---|---|---|---|---|
| 0.3.0 | 41 s (36 to 46) | 8.3 s (8.1 to 9.4) | 10 s (7 to 15) | 1.47 GB (1.42 to 1.56) |
| now | 22 s (21 to 22) | 3.1 s (3.1 to 3.4) | 4 s (4 to 4) | 0.73 GB (0.70 to 0.78) |

The [journal](large-banks.md) has the rooflines.

## Fleets

Separate virtual machines with one core and 4 GB each, 1 to 4 ms apart. Their traffic goes through tunnels that use that same core, and their processors
differ by up to a factor of two, so another set of machines can give quite another rate.

The reference store with 200,000,000 accounts at skew 0.6, 400 workers and 60 s of load. The counts of nodes were left to the plan, but for `store.commit_groups = 3` on 50 machines.
Each figure is one run, of builds shortly after 0.3.0, and all passed.

| machines | `load.rate` | verified a second | what limits it |
|---|---|---|---|
| 50 | `"max"` | 87,112; 60,295 | snapshots of so large a bank would be late |
| 100 | 500,000 | 398,143; 381,345 | the plan, and the readers of single rows |
| 300 | 1,400,000 | **1,226,551; 1,035,180** | the plan, the resolver and the slowest primary |

Give a fleet a rate. At `"max"` the load is cut whenever any reader of single rows is slow, and 100 machines verified 198,294. In every run, balances were at times [read back in slices](../docs/findings.md#reads).

| on 300 machines, asked for 1,200,000 or more | |
|---|---|
| from the start of load to 1,000,000 a second | 5 to 8 s |
| the resolver is killed | no commits for 0.9 s and 0.8 s |
| a carrier is killed | no gap of half a second, in three losses |
| a third of the harness is killed, and a bug strikes 5 s later | `lost-acked-commit` reported in 4.3 s and named in 17 s; `torn-across-groups` in 0.5 s and 3.0 s. The load had fallen by up to half |
| a third is cut off instead | `lost-acked-commit` reported only after **74 s**, and named after 89 s, before [its fix](a-third-cut-off-at-speed.md) |

The [journal](commit-groups.md) has every run.

### The largest fleets

500 such machines, with 400 workers, 60,000 transfers a second at skew 0.8, and the counts of nodes left to the plan. One run each, of a build shortly after 0.3.0.
**1,000 machines have only been [simulated](../docs/testing.md#fleets) with this design.** Each fault hits a third of the harness and the leader:

```toml
faults = [
  {at = "20s", action = "partition", target = "harness", share = "1/3", for = "20s"},
  {at = "20s", action = "partition", target = "leader", for = "20s"},
]
```

**A sound store** passed on every host, with that cut, such a pause at 55 s and such a kill at 90 s, in 125 s of load. In another run the network itself cut 148 whole machines off for about 40 s, the leader's and the first host among them. That passed too.
The table gives the commits a second in the report's timeline: from 10 to 15 s after each fault began, and in brackets from its beginning until just after its end.

| accounts | opens in | cut off | paused | killed | the network's cut |
|---|---|---|---|---|---|
| 2,000,000 | 37 s | 60,600 (56,600) | not known (58,500) | 66,600 (58,400) | 62,900 (57,100) |
| 200,000,000 | 28 s | 52,500 (53,900) | 56,600 (64,400) | 56,700 (49,500) | not run |

With 200,000,000 accounts the rate fell to about 35,000 for 15 s around the restart of the killed nodes. In some runs with 2,000,000 it dipped for 3 to 10 s while the audit warmed up.
In these runs the median candidate used 13 to 45% of its core under load, and the busiest up to 93%.

**Two bugs** are armed 2 s into a fault of 30 s. The table gives the seconds from when each was visible to its `reported_at`, which is when its check failed, and to its `named_at`, when its entry is written.
Every commit named was the planted one, and proven to be the first.

| accounts | the third is | `skipped-stream-entry` | `lost-acked-commit` |
|---|---|---|---|
| 2,000,000 | cut off | 0.8, 4.3 | 1.0, 5.3 |
| 2,000,000 | cut off by the network, some 7 s before | 0.3, 3.5 | 0.4, 3.8 |
| 200,000,000 | paused | 5.9, 10.9 | 3.7, 7.7 |
| 200,000,000 | killed | 4.1, 10.9 | 4.4, 8.6 |
| 2,000,000, with 1,000 nodes on the 500 machines, at 8,000 a second | cut off | 2.4, 5.5 | 2.6, 7.0 |

After a finding, the run takes up to 90 s more to end. On 450 machines, with an earlier build and a third killed, `bit-rot` among 200,000,000 accounts took 17.7 and 31.5 s.
