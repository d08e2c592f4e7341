# Measuring campaigns on published bugs

## The problem

Every figure that we had came from a draw and a catalog that had changed since. [The manual](../docs/found.md#published-bugs-that-a-campaign-finds-unaided) now has only the campaigns with [the final draw](wider-ingredients.md). We had about 75 minutes on eight cores, which gave one try of most releases.

## What wasted time

| what | how we knew | what we did |
|---|---|---|
| Under `taskset`, a campaign held the whole machine's work against its own cores, so it never added a run. | from the code | It counts only its own cores. We did not measure the gain. |
| A redo log of 8 MB filled up beside online rebuilds, and MySQL 8.4.2 never committed again. | two seeds of four were inconclusive | That setting is gone on MySQL. |
| `shrink` tried plans without the table whose rule was broken. | 108 s of a shrink of 452 s | That table always stays. |
| Companions go on while a member catches up. | a member of a MySQL group came back only once they had stopped | open |
| A shrink takes 2.5 to 7.5 minutes with one run at a time, and stops at whichever bug it meets first. | on 18.0 it ended at `MERGE`, not at the join that we looked for | open |
| The control of the `MERGE` bug in `real-bugs` is 15.20, which refuses a spelling that needs 17. | the shrunk plan had `merge-through-view` | We ran it on 18.6 by hand. |

## What we got wrong

- **Suspicion is weak.** The first suspect for the concurrent index on 14.3 also had `migrate-entries`, whose bug breaks the same rule. That job is now a rival. The suspect on 12.3 may be the SP-GiST bug below.
- **We took a broken limit on 18.6 for our own false alarm.** The WAL showed two serializable inserts 2 ms apart, with all of the second's index entries before the first's SP-GiST entry. `pgbench` alone then showed [that bug](../docs/postgresql-index-skew.md) in 20 s.
- **Two new statements failed on MySQL in their first seconds,** and we doubted their oracles. Both are [real](../docs/mysql-wrong-rows.md), with no race: `INTERSECT` and `json_overlaps`.
- **A missing row on MariaDB did not show** in 43,000 single reads beside online index builds. It needs [a snapshot that has begun earlier](../docs/mariadb-online-index.md).
- One seed on MySQL 9.6.0 wrote a balance that was wrong by 6. It had `clustered-by-balance`, so we take it for [the moving key](../docs/mysql-moved-key.md): a locking read that misses its row leaves an old value in a spelling's variable. We did not confirm that.

## Not explained

On 14.3 with a journal, a new primary acknowledged one transfer and one marker as its standbys connected. One standby streamed the new timeline for 13 ms, and logged an invalid record at the point of the switch. Neither streamed afterwards, so the throwaway cluster held another election, and both commits were gone. No standby's WAL has them. Our guess is that the standby confirmed WAL that it could not replay.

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
