# Ingredients on MySQL, MariaDB, etcd and MongoDB

## The problem

[Ingredients](ingredients.md) existed for PostgreSQL alone. Ten of the twenty published bugs that we measure with are in other stores, and campaigns found none of those unaided.

## Decisions

**Each store's ingredients are in its own language.** etcd's are the text format of its protobuf messages, and MongoDB's are commands in JSON. Each parser came with the client, so every request that the manual has can be written with no Java. A small language of our own would have read better, but would have needed Java for each further field. The adapters share the turns of spellings, the filling of blanks and, on SQL, the sessions.

**On etcd the adapter keeps the conditions.** etcd cannot add to a value, so a spelling there cannot be relative. The adapter compares the old balances and puts the receipt, and the spelling supplies everything else in the transaction. etcd's refusal of a compacted revision counts as a definite refusal, since a transaction is all or nothing.

**A seed may draw the kind of cluster.** A plan that names only `mongodb` would otherwise never meet shards, nor one that names `mysql` a group. The seed's faults are then drawn for that cluster.

**Two-phase commit is an option of a throwaway cluster, not a spelling.** A prepared transaction outlives its worker and blocks its fence. Whichever node writes heartbeats rolls back those that it has seen twice, a second apart. That needs no clock and no knowledge of who is alive, since nobody was told of such a commit.

**A guarantee that the manual denies has the weight 0.** A write at repeatable read pulls a newer row into a MySQL snapshot, and the manual says so. The statement that shows it is bundled and never drawn.

**Older releases needed little.** MySQL 8.0.26 needed one statement's former name. MongoDB 5.0 needed only to be treated as 6.0 is. A journal would have reached MySQL 8.0 too, but reads no binlog, which is what the XA bug damages.

## What we got wrong

- **Moving keys are not safe at read committed.** We first made work for InnoDB's purge by changing the primary keys of accounts, and the third seed on MySQL failed with `missing-leg`. A plain script showed that a search which waits for a row misses it if its entry moves backwards in the index. At read committed nothing forbids that, so it was our false alarm, and those ingredients now need a higher level. The same script still lost legs at serializable on 8.4.2 and 9.6.0, and not on MariaDB. That is [a bug](../docs/mysql-moved-key.md), and its shape stays in the draw, though it failed three of the next ten seeds.
- **Bulk changes belong on a further table.** On the accounts they needed a large bank, wide rows, a certain job and a certain level, all in one seed. With 100,000 accounts on starved cores, the audit's snapshots also kept all eleven rebuilds of one run from their lock. The table `entries` brings its own size.
- **The first statement for a fractured read wrote one of ten accounts.** Hot accounts are scattered, so that row seldom changed. It now writes a seventh of up to 2,000, and failed at its second try.
- **Ten accounts starve a seed on MongoDB,** which refuses a write where a SQL server would wait. One seed committed 178 transfers, where a pass needed 181, and we blamed its slow spellings. The next had none, and committed 84, with 91% of its attempts refused. That size is no longer drawn there.
- **A cloned MySQL member did not survive a loss of power.** The server makes new keys as it first starts, does not sync them, and then refuses the empty files. The member's script now removes those.
- **MySQL has no partitions in a shared tablespace,** so a seed that drew both was refused. A plain script then applied all shapes in random orders, 35 times on MySQL 9.6.0 and 82 on MariaDB, and met no conflict among them that the files do not declare.
- **A job's `OPTIMIZE` can fail and still succeed as a statement.** The error is a row of its answer, so the adapter reads those rows.

## Measured

Plans with hand-picked ingredients, each run once on two starved cores:

| release | ingredients | result |
|---|---|---|
| MySQL 8.4.2 | rebuilds beside bulk changes of the key, 20,000 accounts | passed after 7 rebuilds |
| the same | the same, 100,000 accounts | passed; no rebuild got its lock |
| the same | rebuilds, the balance in the key, 5,000 wide accounts | `damaged-row` after 13 rebuilds |
| the same | a bulk change and `OPTIMIZE` in turn, 5,000 wide accounts | `damaged-row` after 16 rebuilds |
| etcd 3.4.23 | `read-the-past`, `compact` | `missing-commit` at the first compaction |
| MongoDB 6.0.12 | `slow-payment`, `move-range` | `missing-leg` within 5 moves |
| MongoDB 5.0.1 | `requests` | `wrong-statement` within 31 batches of retries |
| MariaDB 10.11.19 | all shapes and statements | `wrong-statement`: [a bug](../docs/mariadb-virtual-index.md) that a plain script shows in three statements |

[The manual](../docs/found.md) has the campaigns.
