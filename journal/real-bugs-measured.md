# Measuring campaigns on published bugs

## The problem

Every figure that we had came from a draw and a catalog that had changed since. We measured twice, each time with about 75 minutes on eight cores. The first time, with [the draw that remembers](wider-ingredients.md), gave one try of most releases. [The manual](../docs/found.md#published-bugs-that-a-campaign-finds-unaided) has the second.

## The second measurement

The eight cores were shared by two to four campaigns and shrinks at once, and by our own builds. The whole machine had a load of about 200 on 32 cores. Most campaigns had `--jobs 1`, since each further job pays about 60 CPU-seconds for its cold start. The harness took 60% of the CPU, and the servers under 20%. The product changed between tries:

| build | what was new | its tries |
|---|---|---|
| 1 | nothing | the first on etcd, on MongoDB 5.0.1 and of each disputed bug, on four cores |
| 2 | [the named spelling and the new shrink](shrink.md) | the first on 18.0 and 18.6, with two jobs on four cores |
| 3 | calm seeds | the first on 17.0, 18.4, 14.3 and 12.3, and the second on 18.6 |
| 4 | calm seeds always have spellings | the second on 17.0, 18.0 and MongoDB 5.0.1 |
| 5 | a table's first failures count against its parts | all others |

One more campaign on 17.0 with build 1 showed us where the time goes. We stopped it after about 3.5 minutes on eight cores, and it is not in the table. Its first 13 seeds met the publication's bug and six wrong legs, and not the bitmap scan. The third try on 18.6 was first given 10 minutes, and had neither bug by then. We resumed it with 16. The first tries on 17.0 and 18.4 were shrunk afterwards, with build 5. The bitmap scan's plan kept `undone-entries` as its source of dead rows, which `real-bugs` did not list for that bug. We added it after seeing that, and the control then passed. Of the five seeds on MongoDB 6.0.12, two had shards, and one of those did not start.

**Half of the seeds are calm.** In the first 13 seeds, six of the eleven failures came before any fault. A seed that passed took a median of 82 s with faults (11 seeds) and 31 s without (15 seeds), across all stores. So alternating gives about 1.45 times the passing seeds, and 0.72 times the faults. Two calm seeds in three would give 1.7 and 0.57; we kept the faults, since some bugs need both. A plan with a `duration` has no calm seed. Calm seeds also make a count of false alarms cheaper than it was.

**The draw hid a table's second bug.** In the second try on 18.6, `wallets` failed twice with the TID range scan. The table explained that as well as the companion did, so it was kept out, and `ON CONFLICT` was never seen alone. With its first three failures put down to its parts, the third try got there at the table's third failure. That is one try each, and no rate.

**One bug can cost several seeds.** On 17.0 four spellings with `MERGE` each failed a seed of one campaign. The draw does not know that they are alike.

**Why we missed the concurrent index on 14.3** is a guess. Two seeds had the table, the job and 15 or 22 builds, and passed. The bug needs a row to be pruned during a build, and the snapshots of auditors and statements may hold pruning back for longer than a build takes.

**Jobs rest during a slow recovery.** Resting from the start of each recovery would have lost the maintenance that meets a rejoining member, so they rest only after 5 s. The first test of this watched the report's count of the job, and would have passed without the change, since the report is only rewritten every 5 s. It now watches a sequence in the store. We have not seen the change rescue a real MySQL group.

**The campaigns met three faults of our own or of their stores that no table lists.** The script of a throwaway PostgreSQL failed to clone a primary that had no slot, and the run blamed the store. An auditor's decoding crashed PostgreSQL 18.6 118 times in one seed; two runs of that plan did not repeat it. And a MySQL 9.6.0 replica stopped at an `OPTIMIZE TABLE` that the source's binlog has inside a prepared transaction on that table.

## The first measurement

These campaigns started seeds for 4 to 7 minutes each, on eight cores that most of them shared with builds and other runs. We ran the shrinks and controls afterwards, for one failure of each bug. The [ingredients](../docs/ingredients.md) were written with these fifteen bugs in mind, so other bugs may take longer.

| bug | release | found | minutes | tries | ingredients | control |
|---|---|---|---|---|---|---|
| A `MERGE` that waits for a row works from the wrong version. | PostgreSQL 17.0 | proved | 3.2 | 1 | `merge-through-view` | 18.6 |
| A table that joins a publication loses rows on the subscriber. | PostgreSQL 17.0 | proved | 5.4, 0.8 | 2 | `periods` | 15.20 |
| A bitmap scan counts rows that `VACUUM` removes. | PostgreSQL 17.0 | proved, though `shrink` had two minutes and left 19 ingredients | missed in 7.1, then 2.1 | 2 | `entries`, `vacuum-entries` | 15.20 |
| An `UPDATE` joined to `VALUES` drops a leg after a wait. | PostgreSQL 18.0 | suspected; `shrink` ended at a `MERGE`, which also fails there | 2.1 | 1 | `update-from-values` | |
| `RETURNING old` gives a stale balance under a trigger. | PostgreSQL 18.4 | proved | 4.8 | 1 | `returning-old`, `before-trigger` | 18.6 |
| `CLUSTER` drops rows that its transaction inserted. | PostgreSQL 18.6 | suspected; the shrunk plan failed once, and then passed twice | 1.3 | 1 | `entries`, `migrate-entries` | 15.20 |
| Serializable forgets the row that `ON CONFLICT` found. | PostgreSQL 18.6 | proved | 5.0 | 1 | `wallets`, `deposit-after-upsert` | 15.20 |
| An index that is built concurrently lacks rows. | PostgreSQL 14.3 | suspected; it did not fail again in a `shrink` of four minutes | 5.2 | 1, and one that was stopped after 0.4 | `archive`, `index-the-archive-concurrently` | |
| Serializable misses a row that was inserted and then updated. | PostgreSQL 12.3 | unclear; `shrink` did not rule out [another bug](../docs/postgresql-index-skew.md) | 1.4 | 1 | `limits`, `stamp-purchases` | |
| A transaction that reads a compacted revision is refused by one member alone. | etcd 3.4.23 | proved, though `shrink` had four minutes and dropped no ingredient | 1.4 | 1 | `read-the-past` | only `compact` and `read-before-and-after` |
| A unique index admits a duplicate. | MongoDB 5.0.1 | proved | 0.6 | 1 | `requests` | 5.0.3 |
| An online rebuild loses a row. | MySQL 8.4.2 | suspected; not shrunk, but two members lacked different rows | 4.7 | 1 | `entries`, `optimize-entries` | |
| After a crash, the binlog and the tables disagree about XA transactions. | MySQL 8.0.29 | not tried; earlier ingredients **missed** it | | 0 | | |
| A transaction misses an account whose chunk has moved. | MongoDB 6.0.12 | not tried; earlier ingredients **missed** it | | 0 | | |
| A restart loses rows of an open transaction. | Debezium 3.6.0 | not tried; earlier ingredients met it once | | 0 | | |

### What wasted time

| what | how we knew | what we did |
|---|---|---|
| Under `taskset`, a campaign held the whole machine's work against its own cores, so it never added a run. | from the code | It counts only its own cores. We did not measure the gain. |
| A redo log of 8 MB filled up beside online rebuilds, and MySQL 8.4.2 never committed again. | two seeds of four were inconclusive | That setting is gone on MySQL. |
| `shrink` tried plans without the table whose rule was broken. | 108 s of a shrink of 452 s | That table always stays. |
| Companions go on while a member catches up. | a member of a MySQL group came back only once they had stopped | They now rest after 5 s. |
| A shrink takes 2.5 to 7.5 minutes with one run at a time, and stops at whichever bug it meets first. | on 18.0 it ended at `MERGE`, not at the join that we looked for | [It was rebuilt.](shrink.md) |
| The control of the `MERGE` bug in `real-bugs` is 15.20, which refuses a spelling that needs 17. | the shrunk plan had `merge-through-view` | We ran it on 18.6 by hand. |

### What we got wrong

- **Suspicion is weak.** The first suspect for the concurrent index on 14.3 also had `migrate-entries`, whose bug breaks the same rule. That job is now a rival. The suspect on 12.3 may be the SP-GiST bug below.
- **We took a broken limit on 18.6 for our own false alarm.** The WAL showed two serializable inserts 2 ms apart, with all of the second's index entries before the first's SP-GiST entry. `pgbench` alone then showed [that bug](../docs/postgresql-index-skew.md) in 20 s.
- **Two new statements failed on MySQL in their first seconds,** and we doubted their oracles. Both are [real](../docs/mysql-wrong-rows.md), with no race: `INTERSECT` and `json_overlaps`.
- **A missing row on MariaDB did not show** in 43,000 single reads beside online index builds. It needs [a snapshot that has begun earlier](../docs/mariadb-online-index.md).
- One seed on MySQL 9.6.0 wrote a balance that was wrong by 6. It had `clustered-by-balance`, so we take it for [the moving key](../docs/mysql-moved-key.md): a locking read that misses its row leaves an old value in a spelling's variable. We did not confirm that.

### Not explained

On 14.3 with a journal, a new primary acknowledged one transfer and one marker as its standbys connected. One standby streamed the new timeline for 13 ms, and logged an invalid record at the point of the switch. Neither streamed afterwards, so the throwaway cluster held another election, and both commits were gone. No standby's WAL has them. Our guess was that the standby confirmed WAL that it could not replay. That was right, and is [a bug of that release](postgresql-failover.md#a-commit-that-was-lost-after-a-promotion).

Five of 23 seeds on 14.3 ended at `call-a-procedure`, a bug that we had not known of, and three at `update-from-union`. The suspects kept the first out only after those five.

## Earlier tries

These used earlier ingredients and draws.

### PostgreSQL

Each plan named only the store, its `binary` and a rate of 500, and for releases 12 and 14 a [journal](../docs/sql.md). The campaigns had 1 to 9 minutes each, on four cores of an overloaded machine. The [ingredients](../docs/ingredients.md) were written with these bugs in mind, and changed between tries. So the minutes are rough, and "two tries of three" has not been measured.

| bug | release | minutes to find it, in each try | ingredients | how it was told apart | control |
|---|---|---|---|---|---|
| An `UPDATE` joined to `VALUES` drops a leg after a wait. | 18.0 | 2.7; a second try stopped at another failure | `update-from-values` | by `shrink` | 18.6 passes |
| A `MERGE` that waits for a row works from the wrong version. | 17.0 | 1.7, 0.9, 5.1 | `merge-with-conditions` | by `shrink`, in the first try | 15.20 passes |
| `RETURNING old` gives a stale balance under a trigger. | 18.4 | 3.6 | `returning-old`, `before-trigger` | by `shrink` | 18.6 passes |
| A bitmap scan counts rows that `VACUUM` removes. | 17.0 | missed in 4, then 1.8 | `entries`, `vacuum-entries`, `replace-an-entry`, `no-standby-feedback` | by a plan with only those | 15.20 passes |
| A table that joins a publication loses rows on the subscriber. | 17.0 | 1.3, then missed in 9 | `periods` | likewise | 15.20 passes |
| `CLUSTER` drops rows that its transaction inserted. | 17.0, 18.4, 18.6 | 2.3 and 1.1 on 17.0, 0.8 on 18.4, missed in 8 on 18.6 | `entries`, `migrate-entries` | likewise, on 18.6 | 15.20 passes |
| Serializable forgets the row that `ON CONFLICT` found. | 18.6 | missed in 8, then 3.9 with the open bugs above in `never` | `wallets`, `deposit-after-insert` | likewise | 15.20 passes |
| An index that is built concurrently lacks rows. | 14.3 | missed in 5, then 4.1 | `archive`, `reindex-the-archive-concurrently`, `no-standby-feedback` | likewise | 14.5 passes |
| Serializable misses a row that was inserted and then updated. | 12.3 | missed in 5, as other failures ended its seeds first, then 2.8 | `limits`, `stamp-purchases` | likewise | 15.20 passes |
| A [long fork](../docs/postgresql.md#long-forks), which is disputed, with `one_order = true` and no ingredients | 18.6 | 2.4 | none | by its finding | a warning without that option |

On 17.0 the campaigns also met two faults that we had not looked for, and that 15.20 and 18.6 do not have. `MERGE` raises no serialization failure at repeatable read, and a detached partition no longer keeps its foreign key to a partitioned table. Plain SQL shows both.

### The other stores

Each campaign had fresh seeds and one run at a time, on about two cores of an overloaded machine. A seed of MySQL or MongoDB took one to five minutes there. The ingredients were written with these bugs in mind, and changed between tries, so "two tries of three" has not been measured here either.

The plan named only the store, its `binary` and a rate of 500. Debezium is no part of a throwaway cluster, so its plan is `examples/followers/debezium-campaign.toml`, which also names the follower and the command that restarts it.

| bug | release | minutes to find it, in each try | ingredients | how it was told apart | control |
|---|---|---|---|---|---|
| A transaction that reads a compacted revision is refused by one member, and applied by the others. | etcd 3.4.23 | 2.3 | `read-the-past`, a compaction | by a plan with only those; `shrink` ran out of time | passes without that read |
| A unique index admits a duplicate. | MongoDB 5.0.1 | 4.0 | `requests` | by `shrink`, which left six settings too | 5.0.3 passes |
| A restart loses rows of an open transaction. | Debezium 3.6.0 | 3.2 | spellings, restarts | not shrunk | the same seed passed once on 3.7.1 |
| An online rebuild loses a row. | MySQL 8.4.2 | 16.0; two earlier tries were stopped after 3, at other failures | `entries`, `optimize-entries`, `rebuild-entries-in-place` | not shrunk; a plan with only those and `renew-many-entries` failed in one run of two | that plan passed twice on 9.6.0 |
| A transaction misses an account whose chunk has moved. | MongoDB 6.0.12 | **missed** in three tries of 9 to 13 minutes, with 14 seeds in all | `slow-payment`, `move-range` | A plan with only those fails. | 6.0.16 passes |
| After a crash, the binlog and the tables disagree about XA transactions. | MySQL 8.0.29 | **missed** in 9, with three seeds | `two-phase-commit`, a kill | A plan that kills all members was inconclusive, as a replica never caught up. One that kills the source passed. | 9.6.0 passes the first |

These are disputed, so the plan also asked for the guarantee or had the setting. None was shrunk. The three on MariaDB have [example plans](../docs/found.md#settings-that-lose-money) that name their controls.

| bug | release | the plan also has | minutes | finding |
|---|---|---|---|---|
| A lost update at repeatable read | MariaDB 10.11.19 | `load.style = "read-write"`, and that level | 1.7 | `wrong-amount` |
| A write pulls a later commit into a snapshot | MySQL 8.4.2 | the statement `read-around-a-write` | 3.9 | `wrong-statement` |
| A stale read on Galera | MariaDB 10.11.19 | `fresh_reads = true`, `sync_wait = false` | 1.4 | `wrong-read` |
| A crash of all of Galera loses commits | MariaDB 10.11.19 | `innodb_flush_log_at_trx_commit = 0` | 2.0 | `lost-history` |
