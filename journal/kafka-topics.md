# Auditing a Kafka topic

## The problem

A topic has no rows to read. A consumer that applied Debezium's records as they came passed a topic that had lost a busy account's record, because the next transfer mended the row.
One that rebuilt commits found it, but gave up on a short commit after 10 s, which calls a late partition a loss.

## Who keeps the rows

| option | cost |
|---|---|
| An ordinary adapter, with the rows in each process that opens it | Every auditor parses every record, five for each transfer. One that restarts reads the night again, if retention has kept it. Not built. |
| Rows from the records' `before` and `after` alone | No snapshot: a quiet account has no recent record. Not built. |
| **One node with the multi-version table of Ledgerwatch's own follower** | One more process, of about 130 MB. Pins, checkpoints and old reads were there already, and the audit sees a plain atomic follower. |

Parsing and rebuilding take 10 µs for each transfer with both compilers, and 25 µs with the quick one, so a reader gets both above 2,000 a second. Over 1,800,000 commits its heap stayed between 12 and 30 MB.

Positions are offsets in the transaction topic, so a reader that starts again gives the same commits the same numbers.

## Where a run begins

End offsets noted by the launcher would be wrong in a fleet, whose hosts start at different times, and behind a pipeline that still carries the last run.
The run's mark is the first row after the claim, so the reader looks for that. The launcher waits for it too, and then for the first account.
That refuses a bad set-up on empty topics, lets an initial snapshot end before the bank opens, and tells how values are spelled: without schemas, `numeric(20, 2)` comes as `"JRw="`, with no scale.

## Repeats

| option | why not |
|---|---|
| A set of all transaction ids | It grows with the night: 576 million in eight hours at 20,000 a second. |
| The highest id or LSN so far | PostgreSQL's transactions overlap, and a group's GTIDs change places in the binlog. A promoted server uses LSNs again. |
| **The last 32,768 commits by name, and the older ones by their highest LSN or as ranges of GTIDs** | Chosen. A reader that starts again reads those names from the topic. |

I guessed that Debezium's counts would be wrong after a restart in the middle of a transaction. With 60,000 rows in one, on PostgreSQL and on MySQL, they were exact.

## Losses

A row is lost when every partition of its topic has a later commit. The markers' topic has one busy key, so that never holds there, and a broken link between `before` and `after` has to prove the loss.
The first version took any broken link as proof. Seeded deliveries showed that wrong within six seeds: the link that one loss broke also "explained" a row that was only late.
Now it counts only beside partitions that are not in use. The same seeds showed that a reader which starts again took repeats for made-up records while it was still recalling the names.

Nothing follows the opening rows until the opening is judged, so there the rows' own numbers within their commit show which partitions have passed.

A lost `END` could have counted as a lost commit. That names a commit whose rows are all in the topic, so it is rebuilt, and the report tells of it.

## A MySQL group

A sound topic failed as `misplaced-commit` within a second: it has one member's binlog order, and the audit has the group's, which is by GTID.
Sorting, with the GTID's number as the position, passed one election and would have dropped everything after the next, since each primary numbers from a block of its own. For the same reason a primary that returned had its commits dropped as repeats.
The commits now swap positions among themselves. A number that never comes is given up after 40 heartbeats, because the topic, unlike the binlog, has no record of a change of view.

## What it showed of the audit

A follower with positions of its own that lost only a receipt got two entries, and the first named its own position, 2693, as the LSN 0/A85.
Such a step is now placed by the writes that it shares with the members, and is one `missing-leg`.
A lost heartbeat passed, because a follower that merges commits may leave heartbeats out. The reader now counts those, as a subscriber counts what it drops.
