# A throwaway PostgreSQL cluster that survives faults

With safe settings a run must pass whatever is killed, so any loss has to be PostgreSQL's and not its operator's. Patroni needs Python and an etcd of its own, so it is [an option](patroni.md).

**Every member starts as a standby.** The obvious design lets a primary that restarts carry on. But one that comes back on an old or empty disk would then
take writes on top of a loss. With an election after every restart there is one rule for kill, wipe, restore and partition: cut two members off from the old
primary, promote the one with more WAL, and clone whoever did not vote. Cloning is slower than `pg_rewind`, but it leaves all current data on one history, so plain LSNs can be compared.

**Slots are copied as files.** Release 15 cannot make a slot on a standby, so the clone takes each slot's state file, as Patroni does, and the same way serves every release. It also takes
the WAL from the slot's restart point and `pg_logical/snapshots`. Without the decoder's saved snapshot at that point, a slot has to become consistent anew, and passes over the commits until then.

**The subscriber is behind a relay.** It is sent commits that still wait for a standby. With nothing in between, killing both standbys and then the primary left it with aborted transfers
in every try (`examples/postgresql-subscriber-ahead.toml`). `synchronized_standby_slots` needs release 17 and stalls while any listed standby is down; subscribing from a standby needs 16. The relay holds each
message until one standby has flushed its LSN, and also follows the primary. It runs in the subscriber's process tree, so a pause or a partition reaches it.

**The subscriber's first rows are copied under a table lock**, and not by `copy_data`, which reads through a slot's snapshot: that is the bug in `examples/postgresql-slot-snapshot.toml`.
Each new subscriber starts its WAL far above the last one's, so the audit sees a gap and never a position that is used twice.

**As root.** A user namespace would need no change of owner, but containers usually forbid one, and they are where runs start as root. So the servers run as `nobody`, with the one capability
that lets them reach a folder under `/root`. A superuser can run programs, so the role that anyone may use on loopback is none. That also makes every run a test of the documented privileges.

## What the first runs showed

An edit on the primary was blamed on the subscriber alone. The audit knew a commit only by its receipt, and an edit has none, so the subscriber's copy of it looked like a commit that no member had.
Such a commit is now known by the rows that it wrote.

The first plan for the standby's snapshot bug passed on a release that has it. The bug needs a transfer that is still open when the imported snapshot reads its row, and transfers last under a millisecond.
The plan now holds some of them on a row lock.

## An emptied cluster, and margins in the plans

With all three members emptied, the run was inconclusive though every transfer was gone. The new primary took a heartbeat, which waited for a standby. A standby is cloned with the slots,
and making a slot waits for every open commit. Now the run's role cannot log in to a new database until it has its slots, and standbys that have data follow a new primary before any slot is made.

The failover plans first left 1 s between killing the standbys and killing the primary. On a busy machine the second kill came after the standbys were back, nothing was lost, and two plans passed. They now leave 4 s or more, and 2 s before the restart.

## An hour and campaigns under faults

All of this ran on 15.18, on 8 overloaded cores that up to five runs shared. A campaign is `ledgerwatch campaign examples/postgresql.toml --set load.rate=500`.

| what | result |
|---|---|
| `examples/postgresql-hour.toml`: 2,000,000 accounts, 1,000 a second | Passes: 3,530,086 transfers and 133 faults, with load paused for 405 s. |
| its memory, at most, in each quarter of the run | The busiest auditor had 1,832, 1,847, 1,791 and 1,883 MB resident, and 394, 951, 909 and 860 MB of live heap. No other node's live heap passed 36 MB. |
| a campaign with safe settings, 78 seeds | 77 pass and none fails. One is inconclusive: [a standby did not start](findings-on-real-stores.md#a-standby-that-does-not-start). |
| `synchronous_commit = off`, `--jobs 1 --until-failure` | Found within 5 minutes in 8 of 9 tries, after 69 to 209 s. |
| `fsync = off`, the same | In 5 of 9, after 72 to 283 s. Six of 20 seeds failed, and 5 minutes held only about three. |
| `shrink --repeats 3` of a `fsync` failure, `--jobs 1 --time 10m` | 744 s, to 1 fault, 4 s and 20 accounts. |
| the same of two `synchronous_commit` failures | One ran out of time at 6 faults and 20 s, after 783 s. The other, with `--jobs 3 --time 3m` and the cores nearly to itself, took 236 s, to 1 fault, 4 s and 20 accounts. |

Resident memory was sampled every 15 s, and the live heap every 140 s with `jcmd PID GC.class_histogram`.

## A commit that was lost after a promotion

A campaign on 14.3 [lost one acknowledged transfer](real-bugs-measured.md#not-explained) between two elections. If our election had lost it, that was a false alarm. The run's folder was gone, so we had only the account of its logs.

| suspect | outcome |
|---|---|
| The new primary took commits before it knew that it needs a standby. | It does not fit, since the commits were acknowledged only as a standby connected. Every member also has `synchronous_standby_names` from its start. |
| A standby that was past the fork confirmed the commits by its position on the old timeline. | It does not fit. Such a standby never streams the new timeline, and the election discards a member that has more WAL than the winner. |
| Positions were compared across timelines. | Members that did not vote are cloned, so all current data lies on one history. |
| The new primary wrote WAL that no standby can replay. | This is it. [A script with no Ledgerwatch](../docs/postgresql-promotion-gap.md) loses an acknowledged commit in three of three tries on 14.3 and 14.5, and in none on 14.23 and 15.20. |

The script's standby streamed the new timeline for 13 ms, logged an invalid record at the point of the switch, and never streamed again, as the campaign's had. `pg_waldump` would stop at the same gap, which explains why no standby's WAL seemed to have the commits.

Three forms of the script lost nothing. In the first, the WAL ended with a whole record. In the second, the standby had already received the start of the incomplete record, and so read past the gap. In the third, the standby had stopped streaming before the commit was made, which then was never acknowledged.

The election stays as it is. It could refuse a standby that has received more than it can replay, but that would only hide the loss for as long as the old primary lives.

## A clone before the slots

On 17.0, a run ended as `store-crashed` though no server had crashed. The standbys' slots had been invalidated, so the new primary had to make its own anew. The old primary's clone asked for the oldest slot's position before that, got none, and its script died on the empty number. The clone now keeps the WAL from the present position if no slot is older. `ThrowawayClusterTest` failed with the same message before.
