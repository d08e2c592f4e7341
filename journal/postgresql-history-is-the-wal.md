# PostgreSQL's history is its WAL, and the slot only a quick way to read it

## The problem

The history was whatever the run's logical slot could decode. Sound runs ended as `history-lost` when Patroni dropped that slot, when a table was swapped or
rewritten near a promotion, and after `pg_upgrade`. The raw reader, which covered only promotions, gave up at savepoints, NULLs, `numeric`, partitions and long text.

Patroni 3.0.2 lists the slots after a start, a promotion or a change of members, and drops each that it does not know, unless it is active. It never lists temporary slots. Nor does its newest source.

## What was built

One rule: commits that the slot or the publication lacks are read from the raw WAL. That replaced the notes on which timeline had which slot.

- **Every member holds the WAL** by a temporary physical slot, which moves only while the run's slot has all that the pin needs. If the primary lacks a segment, a standby with the same timelines gives it.
- **The raw reader reads what the server does**: subtransactions, inserts that are taken back, `COPY`, values that are compressed or stored outside the row, and any order of columns.
- **The tables' files are on record**, in the publication's comment. A new file takes over at the commit that rewrote the table into it, or gave it the table's name. That commit must also have
  removed or locked the old one, or a file may have come between. The stretch is read twice, and nothing is given until the first reading has shown that.
- **A takeover lists the rows that differ**, among those that the reading saw written to both files. So a swap that loses writes is itself the first bad commit.
- **A table made with `LIKE` has no replica identity**, so its first updates log no old rows. The run sets the identity at its next look, and takes each old value from the last write to that row, back to the copying.
- **Another cluster replaces the history.** `pg_upgrade` starts both clusters where no client sees them, and resets the WAL, so nobody could read that stretch. It is checked by snapshot, and the report names it.

| option | why not |
|---|---|
| Refuse Patroni without `ignore_slots` | It is not needed. |
| Keep the slot active, which Patroni respects | Only its holder could move it, and a restart leaves it inactive just when Patroni looks. |
| A logical slot on each standby, from release 16 | Not built. It is invalidated unless `hot_standby_feedback` is on, which is not the default. Release 15 and swaps would need the raw reader all the same. |
| Count a swap as a replacement too | Money that came and went before the new table was published would pass, though the WAL has it. |
| Follow `pg_class` in the WAL | Catalog rows are logged as differences or inside page images, which may be compressed with zstd. |
| Let the raw reader replace `test_decoding` for rewrites | Two rewrites in one instant would then leave a gap on a cluster with no fault. |

## Results

One run each, at 200 transfers a second, with three members.

| under load | result |
|---|---|
| six switchovers in a row, each just after `VACUUM FULL` or `ALTER COLUMN … TYPE` | pass |
| Patroni: `reinit` of a standby and a switchover to it at once, three times | pass |
| a rolling upgrade from 17.2 to 17.10 | pass |
| `pg_upgrade` from 16.14 to 18.6 | pass; with 5 moved between two accounts meanwhile, a `stray-write` on those, with bounds |
| a restore from a dump into another cluster, one member | pass; with the last 2 s left out, `lost-history` with the true count, also if the heartbeat was kept |
| a sound swap | pass; was inconclusive |
| a swap that sets 328 balances back | one entry, with the swap's commit; had bounds |

## Wrong guesses

- A segment in which two promotions happened was read from the middle timeline's file. A member that was away for that timeline has none. Each segment now comes from the last timeline that began in it.
- The flag of a page that follows a record cut short by a crash is 8 through release 18, and 4 in release 19.
- The listing of files, asked for at each read, seemed the costly part. It takes 0.26 ms. Reading the comment through `obj_description` took more: the publication's state fell from 0.75 ms to 0.11 ms without it.

**Open.** `pg_upgrade` from release 17 or later refuses to start while the run's slot has unread changes. A run cannot pass a swap for a table without `REPLICA IDENTITY FULL` that it may not alter, or that has over 200,000 rows.

Tests: `RawWalTest`, `PromotedHistoryTest`, `PromotionTest`, `UpkeepTest`, `PostgresGapIT`.
