# One audit for every kind of copy

## The problem

The first release could audit only a copy with old reads and the members' positions. An etcd mirror, added as an endpoint, ended with
"it is at version 439, below 22401". PostgreSQL and MariaDB cannot read the past at all, and "no row history" was a flag that many classes tested.

## The decision

Decorators of `Store` make every copy look like a plain member, and the audit has one path. The alternative, a check for each kind inside the audit,
was not built: each would have needed its own search and its own rules of blame. The price is two small cases in the judge, both for borrowed history (below).

Most options were weighed by counter-example, and then in a seeded model with real reordering, replay and merging.

## Reading the past from a snapshot

**Rolling forward** a snapshot that lacks commits would fill in a lost commit from history, and so hide it. Rows are only rolled back, and a read waits until the copy has passed the position.

**Where does the snapshot end?** Asking the adapter for its newest position after the snapshot opens is wrong for a lender that lags behind its
borrower, and for commits that are visible before they are flushed. The heartbeats prove it without a promise: a prefix ends before the next one, and any
snapshot before the next but one. That needs a timer, which the audit lends, and costs up to three heartbeats of waiting for each read.

**Subtracting each change's difference** was the first plan. If a commit is undone at rest after the position, the next commit starts from the old value,
and the sum of differences moves that damage back to before it happened. So a row goes to its first change's "before", plus its distance from the last held "after".
The two agree wherever the history is unbroken.

**A standby that was ahead in a failover** holds commits that the history no longer has, and no slot that we would think to read tells of them. Reading every slot
would, but only against a second copy of all slots. Instead the copy must show a later heartbeat while the snapshot is still open.

The model found two mistakes. A late fence on a primary left a stale slot, as only transfers were waited for. And for a borrower that shows commits
out of order nothing bounds what it holds, so "atomic" now also means "in order" for a downstream copy.

## Speed

Single runs of `examples/full.toml` (2,000,000 accounts) on 32 cores that were shared with other work (load average 85 to 200), so only large differences count.

| mode | form | result |
|---|---|---|
| `old_reads = false`, 60,000 a second, 30 s | each read of the primary asks about every commit since its position | the audit fell behind for good: 5, 10, 17 s |
| | each commit is asked about until one snapshot has held it | it caught up: 5, 10, 6 s |
| `history = false`, 30,000 a second, 25 s | the pieces of a window go to any auditor, and each works the window out | load paused several times; 139 auditor CPU-seconds, under a profiler |
| | one auditor for each window | no pause; 101 |
| | the first release's point reads, with no profiler | no pause; 44 |

## Copies that are not atomic

| option | why not |
|---|---|
| check the copy's own history, window by window | a replay repeats receipts and heartbeats, and a merged batch drops them; both are legal |
| compare only after load has stopped | a skipped transaction heals within seconds, when later commits overwrite its rows and its slot |
| judge each row against the values that the store had | chosen |

The first form used snapshots alone. An edit of a busy account on a mirror would then be missed, as it is overwritten long before three snapshots have shown it.
So a copy's own history is now checked where it has one. Matching a wrong write to its commit by the value that it replaced failed in the model:
a busy balance returns to the same value within a second. Writes are matched by their order between two heartbeats, or not at all.

With no order between rows, a lost row cannot be told from a late one at any time. Such a follower can pass or be inconclusive, and never fails.
Order was at first the default, which blamed a sound pipeline that held one table back for more than two heartbeats. It is now assumed only where the plan or the adapter says so.
Failing an unordered follower on "a value that the store never gave this row" was weighed and not built. A late or repeated row may hold any earlier value, even one from
an earlier run, and the store's history is kept only from the audit's pin on. So "never" cannot be shown.

## What real pipelines showed

The first real failures gave two entries each. After a skipped commit, later commits overwrite the stale rows, which then no longer follow from the borrowed
history. And a sink that is killed between two rows leaves a torn commit just before the missing ones. Faults of one borrower are now one entry.
A write of the copy's own is listed at the next heartbeat, and the judge gives it bounds, so that the heartbeat is not named as the bad commit.
