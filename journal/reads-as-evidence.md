# Reads are evidence

## The problem

The first release passed runs in which workers were given 54 missing accounts, 12 of 17 runs in which a shard gave no rows for
100 ms, and 3 of 13 in which a commit was hidden for 1 s. Its probes ran twice a second, on the leader, over a span of versions that
they tuned by trial. So they went blind on timestamps, and killing the leader again and again hid a planted bug.

## Where the right answer comes from

| option | verdict |
|---|---|
| Keep each answer until the audit has cleared its window | The plan. Reasoned only: the windows are the leader's, so judging stops when it dies, and choosing rows needs the newest history anyway. |
| Read twice at one position | Needs no history, but a legal failover makes two reads differ, and it cannot choose rows that were just written. Kept for copies with no history, where three of eight pairs must differ. Three in a row was the first rule, and missed a premature snapshot. |
| List the copy's changes since the last step, then read those rows | Chosen. One call gives the rows and their values, and there are no sums on positions. It costs a second reading of history. |

A mismatch alone is not reported. Bit rot gives one, and so does a failover between the list and the read. In both the copy stays with
its new value, while after a wrong read it comes back to the old one. That one rule replaced the second list that was planned as a guard.

The pin belongs to the leader too. So readers use the oldest position that the copy still serves: whatever it serves must be right.

## Who reads

Three readers for each copy would need no agreement, at three times the cost. One reader with beats and a successor was chosen. Three wrong guesses:

- A successor that started from the last position had no recent rows to read once the load had paused, and missed a second of outdated
  rows. It now gets the last 300 ms that had commits, and the open questions.
- Lists were cut at 65,536 changes, which is about one second of one shard at the full load. A takeover can take that long.
- A node that woke from a pause reported its own pause as time unread. A long wait now counts only if no other node says that it read meanwhile.

## Copies that cannot read the past

At first these got only the check that each account has a balance, and a second of outdated rows passed. Their history has one reader,
and a snapshot names no position. But a worker knows an order without either: a transfer that was acknowledged before another was sent
comes first on every member, even on a PostgreSQL primary. So workers read their own recent slots on such members.

That still left balances unjudged. The independent check made every point read on PostgreSQL give 424,242 for a second, and the run passed.

| option | verdict |
|---|---|
| Accounts that no transfer touches, whose balance is known | Reasoned only. It changes the workload, and sees no old balance. |
| The reader lists the history itself | A PostgreSQL slot has one reader. |
| The leader asks for an account's history when a reader reports a change | Reasoned only. It races with the pin. |
| Tallies spell out the history of a few watched accounts, and the leader judges each change that readers saw | Chosen. Judging only what is verified also tells a wrong read from damage, which never verifies. |

## Small machines

Reading back every row is 24 row reads for each transfer, twice what the audit itself needs. On five busy cores the full load then committed
898,000 transfers in 21 s with repeated changes of leader, where the first release committed 1,387,000 in 25 s. Now a reader with three slow steps in a
row reads slices for a while, and the report says so. The same run then committed 1,096,000 in 25 s, one run each, and held 60,000 a second
once the compilers were done, after about 25 s.

## What it catches

The reference store, with empty reads, outdated reads and hidden commits in turn, on every copy and shard. One run has many strikes, in a
build that logs each report and does not stop at the first; only the readers' reports count. The machine had 32 cores and was shared, with
the load average given, so these are no measure of a quiet one.

| transfers a second | fault | other faults | load average | caught |
|---|---|---|---|---|
| 500 | 100 ms | | 37 | 36 of 36 |
| 500 | 100 ms | | 286 | 98 of 100 |
| 500 | 1 s | the leader killed every 2 s | 44 | 24 of 24 |
| 60,000 | 100 ms | | 44 | 23 of 24 |
| 60,000, timestamps | 100 ms | | 162 | 45 of 50 |
| 60,000 | 100 ms | | 134 | 31 of 50 |
| 60,000 | 1 s | the leader killed every 2 s | 62 | 23 of 24, before lists were cut later |
| 60,000 | 1 s | the leader killed every 2 s | 157 | 22 of 24, before a successor got the last 300 ms |

In the runs with misses, the report's longest time unread was 0.6 to 2.0 s. On a starved machine that figure says what could have been missed.

`tools/catch_rates` has since made that method repeatable, and [its latest figures](#catch-rates) are below.
A run for each strike would have cost about 50 s of CPU at 500 a second, and far more at the full load. Two things went wrong with one run for all:

- The audit's own snapshots met the second strike, and ended the run. A wrapper now fails each scan that meets one, so the audit still loads the store.
- With the leader dying, 3 of 200 strikes on timestamps looked missed. The load's clock had jumped and armed each within a second of the last on its copy, so the
  reader gave both as one. Such strikes are now left out, caught or not: 8 of 400.

Its figures for 0.2.0, on cores of a busy machine; [reads are owed](reads-are-owed.md) tells what changed since:

| transfers a second | cores | strike | versions are counters | timestamps |
|---|---|---|---|---|
| 500 | 5 | 1 s | 100 of 100 | 100 of 100 |
| 500 | 5 | 100 ms | 100 of 100 | 100 of 100 |
| 500 | 5 | 1 s, with the leader killed every 2 s | 199 of 199 | 193 of 193 |
| 60,000 | 8 | 100 ms | 99 of 100 | 98 of 100 |
| 60,000 | 5 | 100 ms | 72 of 100 | not run |
| 60,000 | 5 | 1 s | 99 of 100 | 99 of 100 |
| 60,000 | 5 | 1 s, with the leader killed every 2 s | 94 of 100 | not run |

At the full load, strikes of 100 ms began after 30 s of warm-up, and those of 1 s after 60 s. Those runs averaged 54,000 to 58,000 a second, and their readers at times read slices;
most misses were hidden commits. With the leader dying, about half of the planned rate committed.
In whole runs of the unchanged build at 500 a second, 12 of 12 strikes of 1 s and 11 of 12 of 100 ms failed as a `wrong-read` on the right copy, with a length. The miss shared its cores with another run.

## Catch rates

`python3 tools/catch_rates --rate 500 --millis 100` strikes the reference store's reads 100 times, and gives snapshots no credit.

| committed a second | strike | cores | caught |
|---|---|---|---|
| 500 | 1 s, and 100 ms | 4 | 100 of 100 each |
| up to 500 | 1 s, leader killed every 2 s | 4 | 97 of 98 |
| 55,000 | 1 s, two auditors and a worker node dead | 6 | 100 of 100 |
| 96,400 | the same | 6 | 99 of 100 |
| 2,000 to 45,000 | 1 s, no old reads, a third of the harness dead, `--one-by-one` | 8 | 88 of 88 |

## What it costs

20 s at 60,000 a second, with every written row read on four copies, one run each on the same busy machine: the harness used 157 s of
CPU against 149 s without readers, and the store 115 s against 124 s. The auditors' share rose from 40 s to 51 s. On etcd at 1,500 a
second, two runs without readers committed 18,785 and 29,169 transfers, so the noise was far above the tenth that is allowed. Top speed
was not measured. There each step lists a thirty-second of the keys.
