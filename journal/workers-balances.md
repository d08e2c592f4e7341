# The balances that workers are given

## The problem

Where a read names no position, a wrong balance leaves no trace, because the transfer that builds on it is refused. Such reads were not judged at all. Five further reads a second stood in for them, and the guarantees called a fault of under two seconds a limit. It was an answer in hand that was dropped. A simulated store that gave one worker one wrong balance passed in five of six seeds.

## Options

| option | verdict |
|---|---|
| Judge the balances of committed transfers from history | The check of each commit already does that for a conditional write. The wrong ones are those of transfers that do not commit, or that add a difference. |
| Sample more often | It still judges other reads than those in hand. |
| One suspicion for each balance | Each is a write to disk and a pass over several windows, and a fifth of all attempts can be refused. |
| Each worker node follows the history | On PostgreSQL that is one more WAL reader for each node. Reasoned only. |
| A fingerprint of the balances read, against those that commits met | A relative write rightly meets another balance. |
| A batch each second, as one suspicion, sifted in one pass where the history lies | Chosen. As a suspicion it is on disk, outlives its node and the lead auditor, holds its history, and bars a pass. |

A worker first reads the batch's accounts on a member, since an account at rest is in no history. The sieve only clears. So it needs no care about failovers, and works while a member is down. What is left takes the old way: every member's tokens, a second read of the member, and then the account's own history.

The second read was not in the first version. Without it, a wrong answer to the worker's read of the member would be reported as a wrong balance of the worker's, in a second entry that names no copy.

## A member that is wrong too

The first version believed the member. A proxy before a real PostgreSQL showed every client 6,000 in an account that had 1,000, for two seconds. A worker's transfer was refused, the member confirmed the balance a second later, and the run passed. Its snapshots were up to 4.1 s apart.

| option | verdict |
|---|---|
| Read the member later | It only moves the length of the fault that passes. |
| Keep such balances in the suspicion until a snapshot is verified | Snapshots can be 40 s apart, and the facts would carry every batch for that long. Reasoned only. |
| Read once more after that snapshot | A transfer may have changed the account meanwhile, and the history that clears it is dropped once it is verified. |
| Count the member's answer as a new read, and put it into the next batch | Chosen. A change is then at most a batch old, so no more history is needed and the audit is unchanged. |

A balance is proven by a read that follows the verification of a snapshot which was taken after the worker's read. A fault that spans both reads also spans that snapshot. One that comes and goes, or that spares scans, can still pass.
The close does not wait for one more snapshot. Balances that still wait then are counted as left out, so a run on a SQL store can report a few.

The same fault, in one more run, ended as `unsettled-read`. That is the most it can get, since that store promised no fresh reads.

## What is left out

A batch travels in the facts, which every node saves, and costs a pass over ten windows. So all nodes together pass on 2,048 balances a second, in eight batches. That bound was chosen by reasoning, and no larger one was tried. It binds at about 1,000 relative transfers a second, or as many refused ones. The report counts what is left out, and times the stretches in which a node left out everything.

Leaving out does not bar a pass. A worker that wakes from a pause holds balances whose history is gone, so sound runs would be inconclusive.

A store that reads the past still has only five of each node's reads a second repeated. Sifting there would keep four more seconds of versions at top speed.

## Result

All six seeds now fail as `wrong-read` (`MadeUpReadsSimulationTest`). `StaleBalancesSimulationTest` made only the former samples stale, and now makes the workers' own reads stale.

## Every balance

The sections above describe the first version. Each of its bounds was a way to pass with a wrong answer in hand, so they became waits.

| problem | options | chosen |
|---|---|---|
| More than 2,048 balances a second | Send them to the leader by a call of their own, which would need a second route through a fleet's relays. Or raise them all, which lets the facts grow with the rate. | The facts carry at most 131,072. The others wait in the worker, and the load waits once a node has 262,144. |
| A pass over history for each batch, which made a fleet's nodes take turns | | The sieve takes all ready batches in one pass. |
| History is released while a balance waits | A suspicion as a ticket would bar a pass for good if its node died. | A worker's status names the oldest window that it needs. The leader keeps history for it, also for 30 s after the node falls silent. So a balance at rest is read twice, and no longer every second. |
| The sieve stood still while one of two copies was down | | It only clears, so it may use history that has been read and not yet checked. |
| Balances at rest when the load ends | Waiting for one more snapshot would lengthen every close. | They are looked for in the last verified snapshot. A true balance is in that snapshot or in the history beside it. |
| No `tail` token | | A balance that history lacks bars a pass, and convicts nobody. |
| A read that names its position | Sifting would keep four more seconds of versions at top speed. | Every row that no commit proves is read again there. |
| No member has history | Bisecting between changes needs 20 reads for each change of a hot account if positions are timestamps, and misses a balance that came and went. | A fresh balance is looked for at distances that double, and then between them. |

What is still left out is what the store can no longer be asked about. A killed worker loses what it has not passed on, and one that stands still for over 30 s, or across a change of leader, may find its history gone. Barring a pass then would make most sound runs with such a fault inconclusive. A stale read with no position, on a store with no history, may be of any age, so no search is complete.

With no token, a first version made sound runs inconclusive: a quiet failover took back commits that workers had rightly read. A commit with no reply within 10 s of the read now counts as a crash there.

The cost was measured on a quiet machine, in three alternating runs of 25 s each at `"max"`, with four plans side by side on their own cores. The figures are transfers a second.

| store | cores | before | after | balances left out before | after |
|---|---|---|---|---|---|
| reference | 8 | 89,305, 122,880, 132,928 | 75,438, 107,129, 124,304 | not counted | 0 |
| reference, at 60,000 asked | 4 | 34,456, 36,915, 36,934 | 36,149, 34,399, 39,534 | not counted | 0 |
| PostgreSQL, conditional | 10 | 24,727, 27,985, 32,070 | 28,732, 27,664, 29,192 | 20,000 to 41,000 | 0 |
| PostgreSQL, relative | 10 | 25,158, 24,602, 25,194 | 20,836, 20,520, 25,391 | over 430,000 | 0 |

So the reference store's top speed is about an eighth lower, and that of relative writes about a sixth. Four of those cores were too few for the full load both before and after.

On the final code, in runs of 20 s on eight cores, `examples/full.toml` passed three times of three at over 60,000 a second. At `"max"` it made 139,835, 146,134 and 161,381, against 121,753, 167,633 and 180,400 before. `examples/postgresql.toml` ran beside those on four cores, and was short of its load both before (1,178, 1,225 and 1,404) and after (1,146, 907 and 1,174).
