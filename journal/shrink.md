# A shrink that uses what the finding says

## The problem

A shrink of a seed with 40 to 90 ingredients took 2.5 to 7.5 minutes, and [three of its results](real-bugs-measured.md) proved little. One left 19 ingredients, one dropped none, and one began at a join and ended at a `MERGE`, which is another bug of that release. It tried a fixed list of cuts, one plan at a time, and began with the whole plan and its faults.

## Decisions

**A transfer's receipt chooses its spelling.** Spellings used to take turns on a counter in each process, so nobody could say afterwards how a wrong commit had been written. A hash of the receipt needs no record and no further message, and the report works it out again. The shrink starts from that one spelling of up to forty, and counts only failures of that spelling. The draw keeps it out after one failure, where verdicts alone needed five on 14.3.

| option | why not |
|---|---|
| Write the spelling into the intent log. | Reasoned. The adapter chooses it after the intent is durable, and the log's format would change. |
| Take the sequence number modulo the spellings. | Reasoned. A short run has a hundred streams of a few transfers each, so only the first few spellings would be used. |

**The first try is a guess.** It has no fault, and only the settings and what belongs to the broken rule's table or to the named spelling. The run's own plan is tried only if that does not fail.

**Each ingredient has a chance of being needed.** The next cut is the one that drops the most on average, and a try that does not fail raises the chances of all that it lacked. This is probabilistic delta debugging, with one change: a plan that has all it needs is taken to fail in only four runs of five. So a race that misses once costs a few runs, and does not pin half of the plan. Plain halving has no place for that, or for what the finding says. With no hint at all, `ShrinkTest` finds two of forty ingredients in about 20 runs.

**Tries run side by side.** A free job starts the try that would be next if none of those under way failed. They are not stopped when one fails, since a stopped run loses its warm processes. Three jobs need about twice the runs of one in that test, so they save less time than their number suggests.

**A race keeps its seconds.** A run ends at its failure anyway. The old shrink cut such a plan to 3 s, after which it "failed once, and then passed twice", and a pass on the control meant little.

## Measured

These are the first eleven shrinks of [the second measurement](real-bugs-measured.md), on two to four cores of a crowded machine. The runs and seconds include the cold start and two repeats of the result. The old shrink was not run on the same failures, and had eight cores, so the times cannot be compared.

| failure | ingredients before | after | jobs | runs | seconds |
|---|---|---|---|---|---|
| `VALUES` on PostgreSQL 18.0 | 44 | 1 | 2 | 13 | 314 |
| `ON CONFLICT` on 18.6 | 67 | 2 | 2 | 13 | 209 |
| `CLUSTER` on 18.6 | 83 | 2 | 2 | 12 | 280 |
| `MERGE` on 17.0 | 81 | 1 | 1 | 7 | 206 |
| a count beside `VACUUM` on 14.3 | 62 | 4 | 1 | 9 | 193 |
| a limit on 12.3, twice | 54, 56 | 3, 4 | 1 | 9, 13 | 203, 378 |
| the unique index on MongoDB 5.0.1 | 25 | 1 | 1 | 6 | 193 |
| the compacted read on etcd | 19 | 3 | 1 | 12 | 808 |
| a stale read on Galera | 34 | 1 | 1 | 7 | 442 |
| a lost update on MariaDB | 16 | 0 | 1 | 8 | 221 |

Each result failed in both repeats, but for two rare races: that on 14.3 failed in neither, and the second on 12.3 in one. So a shrink can still drop what made a race likely. The counts before include what comes along with a table. A shrink still takes minutes on such cores, as each run takes 15 s or more.

## What is left

Two bugs that break one table's rule cannot be told apart by the finding. The shrink ends at one of them, and the campaign goes on to the other once it keeps the first out.
