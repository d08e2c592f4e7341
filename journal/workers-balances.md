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
