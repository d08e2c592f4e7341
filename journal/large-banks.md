# Large banks on real stores

## The problem

On PostgreSQL with 20,000,000 accounts, a sound run on six cores ended as `closing-incomplete`, and a balance that was changed on disk was found late or never. There were five causes.

- All members share one feed, and a snapshot needs the feed to be rolled back. So one auditor read every snapshot.
- It hashed them on its network thread, and was taken for dead. Its successor had no sound snapshot to search against.
- Index and heap were compared with SHA-256, for a minute, and the close counted none of it as headway.
- Nothing cancelled that comparison when its leader stepped down.
- The run's slot kept the WAL of the whole fill.

[Another entry](figures-before-0.4.0.md#large-banks) has the figures of the result.

## Who scans

| option | verdict |
|---|---|
| Each auditor opens a feed | Not tried. Decoding would cost a core for each auditor at the full rate, and a server has ten WAL senders by default. |
| Others scan, and the feed's owner rolls back | Not tried. The rows would cross the network, or the owner would drive snapshots that other nodes hold open. |
| The owner lends its changes | Chosen. The roll-back is the same code with another `RowHistory`, and reads the heartbeat and the slots inside each snapshot as before. |

A primary may show a commit after a later one. The owner knows where to look for such commits from the history that it reads; the others are told the last verified position with each piece.
Banks of up to four pieces stay with the owner, as they take one snapshot anyway.

Reading the rows before the cut is found would overlap the wait for two heartbeats. It made a copy that returns scan once more than it owes, and was taken back.

Rows as they come take 16 bytes, so three snapshots of three copies were 7 GB at 50,000,000. As distances between neighbouring balances they take one or two.

## What a scan costs

Server CPU for a row, on 15.18 and a busy Xeon, with 4,000,000 rows that do not fit the shared buffers. One run each.

| query | pages of 500,000 | of 25,000 |
|---|---|---|
| bitmap scan, two arrays, sorted (before) | 630 ns | 569 |
| the same, unsorted (chosen) | 401 | 486 |
| `string_agg` of `int8send`, unsorted | 407 | 450 |
| index scan, two arrays | 552 | 558 |
| `count` alone: the roofline | 194 | 228 |

The guess that small pages would save page faults was wrong. Leaving out the sort, and making the last wave of calls as full as the others, took a snapshot of 3 x 50,000,000 from 9.5 s to 7 s; they were not measured apart.
With 20 of 32 cores busy a row costs 0.6 µs in the server and 0.3 in the auditor. At 0.2 µs on every core the snapshot would take 1 s, so this is seven times the roofline.
What the server spends beyond `count` is the building of arrays. Only a hash inside the server would avoid it, and [that is not believed](bugs/digest-of-the-server.md).

## The row that nobody kept

Keeping each piece on two auditors would double the memory, and send every snapshot over the network. But the last sound tally is in the facts already. Read again, the snapshot's sum says by how much a row is off,
its weight says which row, and its fingerprint confirms both. This survives any loss of auditors, and gives one row. With two, another copy's snapshot is needed.

## Index against heap

It stays one snapshot: rows move between pages, so ranges of pages in separate snapshots do not add up. The hash is a multiplication for each byte, with a new key each time, and a sum for each block of ids,
so that the server groups one block and not 100,000,000 rows to explain a difference. At 50,000,000 it takes about 35 s.

A standby with no `hot_standby_feedback` stops its replay for such a snapshot, which stops its audit, and cancels it after 30 s. An older snapshot on the primary keeps it from pruning, and so there is no conflict.

## The fill

| 2,000,000 rows, one connection, a busy Xeon | µs a row | WAL bytes a row |
|---|---|---|
| `INSERT ... ON CONFLICT DO NOTHING` (before) | 5.0 | 187 |
| `INSERT` | 2.4 | 139 |
| `COPY` (chosen, where no row is there yet) | 1.7 | 91 |

The ceiling is then a standby, which replays one index record for each row on one thread. It was busy for 55 to 80% of the fill, so the fill is within a factor of two of that.
One connection would fill the index's pages better. It opened 12,000,000 accounts in 33 to 34 s, and eight in 26, 29 and 43, the last on a busy host.
Building the index afterwards would lift the ceiling, but the primary key is what lets two leaders fill at once. That was not tried.

Only the adapter knows that a fill made rows, and so that no leader can have opened the bank before. A pin by the opening would not do: a second leader could move it past the first one's progress.

A quicker fill leaves a subscriber further behind, so the opening now counts the old heartbeats that a copy shows as headway.

## What `check` refuses

It first reckoned with the least that a row ever cost, 0.55 µs, on every core, and allowed 15 s. That gave 5.5 s for three Galera nodes with 20,000,000 accounts on six cores, which took 16 s and were inconclusive.
It now takes the measured 0.9 µs on five cores of eight, and allows the 12 s beyond which a run lowers its load. That gives 14.4 s there, and 6.8 s for the 50,000,000 on 32 cores to which it was fitted.
