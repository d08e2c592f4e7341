# Rounds and pacing

## The problem

A worker node must hold an ordered rate of commits from 5 to 100,000 a second, on banks from 8 to
200,000,000 accounts, on stores that take 3,000 or 700,000 a second. It is told none of this but the
rate and the bank. One message for each transfer is out of the question, so transfers go in rounds:
intents to the log, one read, one commit batch. What is left to decide is when, and how many.

The workers' own work is small. Against a log and a store that answer at once, one thread spent
0.38 microseconds on an attempt, 0.14 of it on drawing the intent. Everything below is about
messages and waiting.

## As fast as possible

32 quiet cores, 2,000,000 accounts, 400 workers on 6 nodes, 16 s of load, one run for each row.
The figure is commits a second in the second half of the run, after warm-up; all runs passed.

| in flight on a node | rounds | skew 0.6 | share that commits | skew 0.9 | share that commits |
|---|---|---|---|---|---|
| 512 | 2 | | | 131,000 | 60% |
| 1,024 | 2 | | | 224,000 | 54% |
| 1,024 | 4 | 360,000 | 95% | 241,000 | 54% |
| 2,048 | 2 | 470,000 | 91% | 329,000 | 48% |
| 2,048 | 4 | 524,000 | 91% | 329,000 | 48% |
| 4,096 | 2 | 604,000 | 86% | 409,000 | 42% |
| 4,096 | 4 | 656,000 | 86% | 442,000 | 42% |
| 4,096 | 8 | | | 415,000 | 42% |
| 8,192 | 2 | 742,000 | 78% | | |
| 8,192 | 4 | 565,000 | 79% | 552,000 | 36% |
| 8,192 | 8 | 763,000 | 77% | | |
| 16,384 | 4 | 686,000 | 66% | | |

The 565,000 was the first run on a fresh machine, and looks like an outlier; it was not repeated.

We guessed that skew 0.9 would want few transfers in flight, since conflicts grow with them. It does
not: a round waits 12 ms even at light load, so the rate is what is in flight divided by the wait,
and the share that commits falls far more slowly than that rises. The number of rounds matters
little. Two used 4 to 13% less harness CPU than four or eight, so the choice is 8,192 in two rounds.

## At an ordered rate

| option | result |
|---|---|
| a round for every 128 transfers | at 60,000 a second, about 110 rounds a second on each node, and 8 cores were saturated; the same cores did 230,000 a second in large rounds |
| at least 35 ms between rounds | chosen: at most 29 rounds a second |
| hold outcomes back for the next round's message | only reasoned about; it would halve the log's messages, but a reply that is not yet logged dies with its worker |

A node with a small share waits up to 200 ms, so 400 nodes send a log group about 4,000 messages a
second (worked out, not measured).

## Small, hot banks

The first pacer shrank its rounds whenever three attempts aborted for each commit, to keep 8
accounts from flooding the log. It also charged its credit for each attempt, and took aborts back
later. About one clean run in six of the campaign then ended with too little load: 1,000 accounts at
skew 1.1 committed 400 a second of 2,407, at exactly three aborts for each commit.

The guess was wrong twice. Larger rounds do commit more, on the cold accounts, and a conflict within
a round is never sent, so it costs only log bytes. And attempts in flight used up both the credit
and the receipt slots before the rate was reached.

Now only commits spend credit, a round is sized by the share that has lately committed, and the
gaps shrink with that share, since a hot account commits once a round. Attempts are bounded at 32
for each commit, and at two in flight for each account. In simulation, with three nodes:

| accounts | skew | time to commit | ordered | reached | attempts for each commit |
|---|---|---|---|---|---|
| 8 | 0 | 60 ms | 40 | 99% | 11 |
| 100 | 0.9 | 40 ms | 500 | 100% | 16 |
| 1,000 | 1.1 | 50 ms | 2,407 | 100% | 22 |
| 1,000 | 1.1 | 100 ms | 1,200 | 100% | 22 |
| 1,000 | 1.1 | 100 ms | 1,500 | 90% | 31 |

The last row is the limit. On real processes the run above now commits 2,298 a second, and passes.
All this is for stores without [chains](chained-transfers.md), which lift the limit.

## Slow stores

The limit on transfers in flight shrinks while a read and commit take more than 400 ms. A simulated
store that serves 1,000 a second is kept over 90% busy, with waits under 800 ms. A limit relative to
the fastest recent answer was only reasoned about: a standing queue raises that baseline for ever.

## Drawing accounts

An intent must be the same on every JVM, which rules out `Math.pow`. A table of 2,000,000,000 ranks
is too large, and rejection-inversion needs several `StrictMath` calls for every draw (not
measured). Rejection under a staircase of some 600 steps is exact and seldom needs a power: 0.14
microseconds for an intent at both 2,000,000 and 2,000,000,000 accounts.

## A round that never conflicts

Leaving out every transfer that shares an account with an earlier one of its round saves the store work, and went too far. In two campaigns running, the
`lost-update` of seed 128 (1,000 accounts, no skew, 647 a second, two worker nodes) never struck. Each node sent a round every 200 ms and had its answer in 9 ms,
so the two hardly ever overlapped, and the store had no conflict to get wrong. A store that checks no conflicts at all could have passed such a run.

Jitter in the gaps was considered: two rounds would overlap about one time in twenty, which is not enough in a short run. Now the first such transfer of each
round is sent. It costs one refused transaction a round and no message, and gives every run with any collisions a steady supply of real conflicts.
