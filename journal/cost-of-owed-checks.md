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
