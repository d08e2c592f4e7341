# Light runs on few cores

## The problem

On 8-core machines that ran two clusters at once, 7 of 100 clean campaign runs ended with too little
load. All had 8 or 100 accounts. A hot account commits once for each read and commit, and the median
wait was 200 to 400 ms for the first 5 to 8 s of the 12 s of load.

Seed 13 pinned to two cores shows the same. Both cores were busy all through the load, a third of
it in the compiler, and the compiler's share was still as high after ten seconds. Most code runs once
for each message, so it takes many seconds to reach the JVM's thresholds, and is interpreted until
then. The slower the run, the longer that takes.

## What was tried

Seed 13 on two cores: 12,000 transfers are ordered, and a pass needs 6,000. Each figure is one run on
a machine that other work kept busy, so only large differences mean anything.

| change | committed |
|---|---|
| none | 2,913; 2,812; 4,357 (with class loading logged) |
| no inlining, to compile faster | 1,943 |
| compile thresholds x 4 | 1,310 |
| a round waits to read until the one before it is answered | 2,698 |
| thresholds x 0.3 | 4,510 |
| thresholds x 0.1 | 4,611 |
| **thresholds x 0.03** | 6,796; 7,170; 6,593 |
| thresholds x 0.01 | 6,352 |
| x 0.03, and a class archive | 6,835 |
| x 0.03, and less inlining | 4,322 |
| x 0.03, and a round waits to read | 5,655 |
| x 0.03, and rounds of half the size | 6,424 |
| **x 0.03, and one round at a time** | 9,575; 10,096; 9,362 |

The first guess was that the compiler took too much, and that it should do less. Every step that way
made it worse. The class archive shortened the whole run, from about 50 s to 41 s, and did nothing for
the load. Smaller rounds halved the aborts and committed no more, so the cost is in messages, not in
attempts. Fewer beats, watermarks and polls were not tried.

## Decision

Nodes of a light run compile at 0.03 of the usual thresholds. And a paced node keeps only one full
round in flight if the bank has at most 128 accounts and there is another worker node: its second
round could only lose to its first. A lone node, a larger bank and a run at `"max"` keep two, so that
the log and the store work at once.

| seed | cores | needed | before | after |
|---|---|---|---|---|
| 1 | 2 | 6,000 | 3,257 | 9,447; 3,568; 9,844; 9,990; 10,039 |
| 85 | 2 | 6,000 | 5,623 | 10,581 |
| 89 | 2 | 6,000 | 2,742 | 8,867 |
| 91 | 2 | 6,000 | 4,488 | 9,863 |
| 155 | 2 | 480 | 600 | 927; 916 |
| 157 | 2 | 480 | 566 | 789 |
| 165 | 2 | 6,000 | 5,070 | 11,076 |
| 13 | 4 | 6,000 | 12,098 | 12,084 |
| 89 | 4 | 6,000 | 7,945 | 11,923 |

It costs about a tenth more CPU over a whole run and up to a tenth more memory. On four cores a run
took 34 to 35 s instead of 29 s, probably because code that only starts a node is compiled too.

The 3,568 of seed 1 is not explained. That run was slow from start to end, and its nodes got 63
CPU-seconds where the others got 72 to 81, so other work may have shared its cores. The test of the first
seeds stays strict all the same, and such runs got their slack later, from [chains](chained-transfers.md).
