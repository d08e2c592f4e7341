# Chained transfers

## The problem

A transfer is conditional on the balances that its round read, so an account committed at most once
for each read and commit. On a bank of 100 accounts that is about 20 commits a round, and the rate is
20 divided by the wait. Three campaigns in a row fell short of 99% conclusive for that reason: on slow
machines, cold JVMs made the wait 150 to 400 ms. [Shortening the wait](light-runs.md) had helped, but left no slack.

Pinning a whole run to one core reproduced it. Of eight such seeds, five committed less than the half that a pass needs.
The pacer made it worse twice over. It answered aborts with more rounds, which used up the core. And it
shrank its rounds to four attempts when the store took over 400 ms, though their size was not why the store was slow.

## Options

| option | verdict |
|---|---|
| Ask less of small banks in the campaign | No. The draw is the test. |
| Give each node accounts of its own | Reasoned only. Nodes would never conflict, and conflicts are what a bank is for. |
| Read and send a refused transfer again | Reasoned only. It saves a write to the log, and lifts no bound. |
| Send one transaction for many transfers | Reasoned only. A commit would no longer be one transfer, which every finding rests on. |
| Let a transfer build on an earlier one of its batch | Chosen. |

A store that tests by stamp would commit such a write even if the one before it was refused, and the
harness would have corrupted the bank itself. So chains are an ability that a store offers, `doctor` tests
it, and the write is tested by its expected value. Naming the earlier transaction was the first idea.
But a batch is merged by gateways and split by lost requests, and a planted bug may leave out the very write
that is named. A value is right in all of these. The reference store's leader keeps no values, and needs none:
it looks in the entry that it is drafting.

## Chains alone were not enough

In simulation, for 12 s. Each cell is the share of the ordered rate that committed, with a commit that takes 40, 150 and 500 ms.

| accounts, skew, rate, nodes | no chains | chains, the same pacer | chains and turns |
|---|---|---|---|
| 8, 1.1, 80, 3 | 59, 19, 5 | 100, 43, 8 | 99, 95, 72 |
| 8, 0.9, 2,000, 3 | 2, 0, 0 | 6, 1, 0 | 99, 95, 50 |
| 100, 0.9, 1,000, 3 | 51, 16, 3 | 99, 25, 6 | 99, 96, 77 |
| 100, 1.1, 1,000, 2 | 36, 11, 2 | 83, 23, 6 | 99, 96, 86 |
| 1,000, 1.1, 3,000, 3 | 100, 33, 1 | 100, 41, 2 | 99, 97, 79 |

A chained round that meets another node's commit loses nearly all of its transfers, since each refusal
spreads to the other account. So the answer to aborts is fewer and larger rounds, the opposite of what the
pacer did. A node now sends all that it owes in one round, tries again at once if that loses, and rests if it wins.

The first rest was one commit's time for each other node. With two nodes, one then lost every round (57% at 150 ms):
its next read always came just before the winner's next commit. The rest is now one turn longer.

On real processes, with each whole run pinned to one core:

| seed | 1 | 13 | 87 | 89 | 91 | 155 | 183 | 189 |
|---|---|---|---|---|---|---|---|---|
| before, % of the ordered load | 58 | 23 | 73 | 36 | 26 | 94 | 40 | 20 |
| after | 90 | 95 | 92 | 92 | 77 | 89 | 88 | 90 |

Attempts for each commit fell from between 4.7 and 10.9 to between 1.1 and 1.7.

## Which banks

Commit `01d40fe` chains in every bank, and takes turns up to 4,096 accounts. At top speed on 2,000,000 accounts, in three alternating runs of 30 s:

| verified a second | no chains | chains |
|---|---|---|
| skew 0.9 | 542,987; 559,983; 559,557 | 490,473; 517,795; 557,225 |
| skew 0.6 | 617,418; 758,994; 820,818 | 732,503; 806,374; 867,833 |

The loss at 0.9 is outside the old range, and the gain at 0.6 is not. In a large bank only the hottest accounts
form chains, and those are mostly stale, so the store reads and refuses what the worker used to drop. Large banks are therefore not chained.

With that, and the changes to failover, top speed is what it was. Three alternating runs of 30 s:

| verified a second | `b342445` | `762f5be` |
|---|---|---|
| skew 0.9 | 501,885; 540,081; 580,174 | 599,313; 548,397; 609,787 |
| skew 0.6 | 659,819; 857,677; 845,669 | 742,650; 857,698; 863,443 |

The ranges overlap, so no gain is claimed. An earlier comparison, with `f9bd473`, ran on a starved host and showed nothing: at skew 0.9 the old
commit gave 124,683 to 378,047, and the new one 261,517 to 440,405.

The line at 4,096 was too low. On 10,000 accounts at the full load, rounds that took no turns needed 16 attempts
for each commit and reached 45,532 a second; with turns, 2.2 and 58,300. At 30,000 accounts turns hold the rate at skew 0 and 0.9,
and at 40,000 it is held without them. The line is at 32,768.

## What it costs

Nodes that take turns overlap less, so a small bank sees fewer races between nodes. Each round still
sends [one real conflict](worker-rounds.md), and the selftest on 8 accounts at 3,000 a second holds in all 22 rows.

A request that is lost breaks every chain behind it. Under `lost-replies`, 100 accounts reached 3,451 of 5,000 a second, at 13 attempts for each commit.

With payments of five legs, nearly every transfer of a round is chained to every earlier one, so a round won a few dozen commits however large it was. A node that was behind drew all that it owed, and each round took 600 ms of busy cores.
The promise check's `ops-hot-100-workers-lost` was `too-little-load` in four runs of four. So a round with an unknown outcome is now followed by one of four times what it won, and at least 64. Each round with none doubles that again. A round that only loses to another node keeps its size.

| that scenario, one run each, on shared cores | cores | attempts | commits | needed |
|---|---|---|---|---|
| before | 2 | 197,393 | 1,143 | 5,200 |
| after | 2 | 39,728 | 2,771 | 4,450 |
| after | 4 | 54,299 | 7,979 | about 4,100 |

Its first pass showed a mistake in the promise check, which wanted a placing of a hold with no shared limit. A bank of 100 accounts has no such hold.
