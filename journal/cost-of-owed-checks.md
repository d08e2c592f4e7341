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
