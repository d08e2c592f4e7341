# A history that is gone for good

**Since replaced in part:** [the raw reader now reads across rewrites, swaps and dropped slots](postgresql-history-is-the-wal.md), and a move to another cluster can pass.

## The problem

On PostgreSQL a table swap that set about 335 balances back ended inconclusive, with no finding, and blamed a dropped publication. A cut-over to a
logical replica that lost 400 transfers was reported with none lost.

The publication's seal names tables by OID. Once it was broken, every read of history failed for the rest of the run. So did every snapshot and every
look at the slots, because a copy that cannot read the past is rolled back along its history.

## What was built

- **The adapter begins a new history** (`Renewal`). In one transaction it locks the tables against writers, makes the publication anew, and notes in its comment
  the LSN and the cause. The audit sees an ordinary hole, which is a loss, and goes on after it.
- **With no new history, the rows are read as they are.** A member is read once no member's history has shown a heartbeat for 20 s, though heartbeats commit, or for 6 s in a run that can no longer pass.
  The loss count takes the slots from the present if the read at a position fails. This is the usual case: a swap by an administrator leaves a table that the run does not own.
- **The store's words** for a hole are kept with the coverage, and end the reason.

| option | why not |
|---|---|
| Only begin a new history | It needs ownership, `REPLICA IDENTITY FULL`, which `LIKE … INCLUDING ALL` does not copy, and `wal_level = logical`, which a logical replica need not have. |
| Only read the rows | The run ends at the swap, and no later commit can be named. |
| Mark the start with a new slot, in place of the lock | The seal and the slot cannot change in one step, and a dropped slot is copied back from a reader's. |
| Count the hole as a replacement, so that a sound swap passes | All members share that history, so no copy vouches for the stretch. A write that is hidden there and undone would pass. |
| Publish the whole schema, so that a swap needs nothing | `FOR TABLES IN SCHEMA` needs a superuser. |
| Keep plain LSNs in another cluster | Its LSNs may be lower. The audit would wait until they had caught up, and then take the commits that it had skipped for missing. So 2⁵⁶ is added for each move, and a label leaves that out. |

## Wrong guesses

The first finding without a history had false bounds: its upper bound was the last heartbeat with a position, which was older than the swap. It is now the copy's newest position after the read.

## Results

One run each, on 15.18, at 200 transfers a second.

| what happens under load | before | now |
|---|---|---|
| a swap that sets balances back | inconclusive | `stray-write` on all members, with bounds; also if no new history can begin |
| a cut-over that loses 2 s | none counted as lost | 400 lost, and the first named; also with `wal_level = replica` |
| a sound swap; a sound cut-over to lower LSNs | inconclusive | inconclusive, with the true cause, and the later transfers are verified |

**Still open.** On Galera the binlog goes on through a swap, and the rows that went back are found one by one. They made two entries in 2 of 2 runs (`TableSwapSimulationTest`).

Tests: `NoMoreHistorySimulationTest`, `UpkeepTest.aHistoryThatIsGoneForGoodIsFollowedByANewOne` and `versionsGoOnRisingInAnotherCluster`.
