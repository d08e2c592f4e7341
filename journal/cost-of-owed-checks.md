# What the owed checks and saved suspicions cost

[Owed checks](what-a-run-owes.md) add a total to the close, and [suspicions](suspicions.md) add writes to disk. Commit b4d33e35, which has both, ran in turn with 0.4.0 (76350f2d) on an otherwise idle machine of 32 cores, three times each.

| verified transfers a second | 0.4.0 | b4d33e35 |
|---|---|---|
| `run examples/full.toml --set duration=15s` | 56,250; 57,429; 57,097 | 56,358; 56,279; 57,042 |
| `run examples/benchmark.toml --set duration=20s` | 570,936; 719,413; 672,097 | 677,682; 709,962; 758,776 |

Both medians lie inside the range of 0.4.0, so no cost shows on the reference store.

Commit 5ebed77a, which also has the fixes of the SQL adapters, ran in the same way, with `--set duration=10s --set load.rate=max --set 'faults=[]'`:

| verified transfers a second | 0.4.0 | 5ebed77a |
|---|---|---|
| `examples/postgresql.toml` | 7,000; 7,191; 7,131 | 6,739; 6,059; 6,536 |
| `examples/mariadb-replicas.toml` | 4,026; 3,967; 3,417 | 3,518; 3,728; 4,122 |

PostgreSQL's median fell by 8%: it committed 6% fewer, and the close took longer. Which fix costs that was not sought. MariaDB's lies inside the range of 0.4.0. Kafka, shards and ledgers were not timed.

## With readers that pass nothing over, and the new binlog reader

Commit d39c93ba ran the same four plans in the same way. The host was busier: in the first pair on SQL stores it kept the machine's cores waiting for over 300 s.

| verified transfers a second | 0.4.0 | d39c93ba |
|---|---|---|
| `examples/full.toml` | 56,081; 55,486; 55,757 | 56,709; 56,450; 56,778 |
| `examples/benchmark.toml` | 615,857; 689,514; 718,576 | 565,176; 728,018; 743,176 |
| `examples/postgresql.toml` | 2,878; 7,213; 6,753 | 2,660; 5,959; 7,506 |
| `examples/mariadb-replicas.toml` | 1,951; 4,104; 3,902 | 1,487; 3,185; 3,373 |

No cost shows on the reference store. PostgreSQL's median is 12% lower, and MariaDB's 18%, which was lower in each pair. The fixes stay.

## With load that waits for readers

Commit 3137a349 ran in the same way, with two more plans.

| verified transfers a second | 0.4.0 | 3137a349 |
|---|---|---|
| `examples/full.toml` | 57,043; 56,971; 56,447 | 56,514; 56,746; 56,042 |
| the same with `store.history = false` | 35,456; 42,518; 43,462 | 42,145; 49,122; 39,775 |
| `examples/benchmark.toml` | 541,946; 728,108; 735,335 | 652,902; 689,518; 683,570 |
| `examples/postgresql.toml` | 6,605; 8,133; 7,375 | 7,033; 7,995; 7,006 |
| `examples/mariadb-replicas.toml` | 3,901; 4,155; 4,142 | 3,771; 4,210; 4,321 |
| `examples/mysql.toml` | 2,161; 2,413; 2,378 | 2,278; 2,631; 2,279 |

The median top rate is 6% lower on the reference store, 5% on PostgreSQL and 4% on MySQL. Every median lies inside the range of 0.4.0, and MariaDB's 18% did not show again. The first run of 0.4.0 with no history was inconclusive for too little load.

## Release 0.5.0

Commit abe2948b has the release's product code. The plans of [the manual's figures](../docs/performance.md) ran in the same way.

| verified transfers a second | 0.4.0 | abe2948b |
|---|---|---|
| `examples/full.toml` | 56,152; 56,191; 56,205 | 57,327; 57,339; 56,442 |
| `examples/benchmark.toml`, for 30 s | 655,160; 807,314; 793,148 | 731,154; 826,637; 794,522 |
| `examples/postgresql-full.toml` | 82,726; 81,819; 83,047 | 79,514; 77,468; 81,526 |
| the same with `wait_for = "transaction"` | 20,096; 18,551; 20,497 | 20,053; 19,048; 18,783 |
| `examples/mariadb-replicas.toml` | 4,319; 4,435; 4,562 | 4,002; 4,136; 3,940 |

MariaDB's median is 10% lower, and PostgreSQL's 4% and 5%. The first two lie outside the range of 0.4.0. Which fixes cost that was not sought; workers now read more balances back on SQL stores. MySQL, shards and Kafka were not timed.

An earlier commit, 19f9d7a4, gave 699,163, 769,596 and 752,701 at top speed, against 656,690, 805,713 and 735,855.

Before 0.4.0, the manual compared the reference store with commit 2862ae8, [the first whole version](first-run.md), which did not read each commit back:

| | `first-run` | before 0.4.0 | aim |
|---|---|---|---|
| the built-in plan, in seconds | 16.2 (16.0 to 16.3) | 15.5 (15.4 to 15.5) | 13, missed |
| its CPU-seconds | 51 (50 to 52) | 54 (54 to 55) | 25, missed |
| top speed, verified a second | 827,567 (660,958 to 847,651) | 788,545 (731,084 to 799,660) | 1,500,000, missed |
| the harness's CPU-seconds at top speed | 249 (245 to 251) | 324 (324 to 325) | |

So top speed has not risen, and the harness takes 30% more CPU for it. The first run after a build writes [the cache](../docs/first-run.md#the-cache), and took 16.5 s and 77 CPU-seconds.
