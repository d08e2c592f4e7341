# Where the time goes

## The questions, written before any machine was started

One machine with 32 cores holds some 150 nodes and has no real network, so only separate machines can answer these:

1. When the main job (400 workers, 2,000,000 accounts, 60,000 transfers a second) runs on up to 1,000 one-core machines, how long is each phase, and do the machines compute, send, write or wait?
2. At `"max"` with 200,000,000 accounts, 300 machines committed 505,000 a second while the median one was a third busy. What do they wait for, and what is the next ceiling once readers no longer lower the load?

300 machines come first, because they are the fewest that a plan sizes for 1,500,000 a second. 1,000 are asked for only if 300 hold.

## How it was measured

300 machines held. 1,000 were then asked for and refused, because no more than 500 were to be had. So **the main job ran on 500 machines**, and `"max"` on 300.
Each figure is one run with 60 s of load, of the code at `bc1aaa39` with the workers' log line added. Each machine has one core and 4 GB, and its network goes through a tunnel that uses the same core.
A fixed loop ran between 0.64 and 1.88 times as fast as on the median machine. `tools/time_table` sampled `/proc` and the host's report once a second, which took under 1% of each core.

## The table

| | the main job, 500 machines | `"max"` at skew 0.6, 200,000,000 accounts, 300 machines |
|---|---|---|
| verdict | pass | pass |
| transfers | 3,706,588 committed, 59% of the attempts aborted | 32,209,752 committed, 5% aborted |
| a second | 59,211 committed, 57,785 verified | 519,110 committed, 382,312 verified |
| **it took** | **114 s** | **154 s** |
| **the limit** | **62 s** | **23 s** for as many transfers |
| how the limit was counted | The plan fixes 60 s. Add 1 s to start a JVM, and two snapshots at the 0.3 s that one took under load. | The one thread that orders commits took 0.33 µs for each, which makes 11 s. Add 1 s to start, two snapshots at the measured 3.5 s, and a guess of as much again for the fill. |
| CPU under load, beside the design's floor of 6 µs a transfer | 3,432 s, beside 22 | 4,135 s without the launchers, beside 193 |
| one transfer on the slowest worker node: typical, slowest 1% | 114 ms, 199 ms | 422 ms, 713 ms |

Seconds from the first machine's start until **half, 90% and the last** had finished each phase:

| phase | the main job | why the last were last | `"max"` | why the last were last |
|---|---|---|---|---|
| start | 3.8, 4.9, **30.3** | A fault of one machine. It got its command 15 s late, and its launcher then had no CPU time for 7 s. | 3.2, 4.3, 7.5 | The last three were fully busy starting Java, at usual speed. |
| opening | 33.0, 34.3, 37.3 | That same machine. All others waited: half had done their work by 24 s. | 57.3, 57.6, 58.4 | All waited for the lead auditor, which hashed 200,000,000 opening balances alone from 24 s to 54 s. |
| load | 95.4, 96.4, 96.9 | No tail. The plan ends it, and hosts hear of that in turn. | 119.1, 119.9, 120.5 | The same. |
| closing | 97.9, 98.5, 99.4 | No tail. | 141.2, 142.0, 142.6 | All waited for the lead auditor, which was full throughout, and for a few auditors that took 80 to 100%. Three more snapshots ended in that time. |
| end | 111.9, 112.8, 114.0 | Every host waits, idle, so that all others hear the verdict. | 152.0, 152.8, 153.8 | The same. |

The share of all machines' time, up to the 90% of each phase. *Sending* is the nodes' time in the kernel and all CPU time outside the run's processes, which is mostly the tunnel. *Stolen* is what the hypervisor took.

| phase | main job: computing | sending | stolen | waiting | disk busy | `"max"`: computing | sending | stolen | waiting | disk busy |
|---|---|---|---|---|---|---|---|---|---|---|
| start | 48% | 21% | 1% | 30% | 11% | 65% | not apart | 3% | 33% | 3% |
| opening | 17% | 9% | 1% | 74% | 1% | 11% | 16% | 6% | 68% | 0% |
| load | 8% | 9% | 1% | **83%** | 1% | 19% | 18% | 8% | **56%** | 1% |
| closing | 14% | 4% | 1% | 82% | 1% | 9% | 13% | 7% | 72% | 0% |
| end | 2% | 5% | 1% | 94% | 0% | 2% | 7% | 4% | 88% | 0% |

In the `"max"` run the sampler did not see the launchers, so their time, about 3% under load, counts as sending. It also mixed up two network devices, so that run has no bytes. Both faults are mended.

| role, under load | main job: machines | computing | sending | waiting | MB/s out | `"max"`: machines | computing | sending | waiting |
|---|---|---|---|---|---|---|---|---|---|
| lead auditor | 1 | 37% | 31% | 27% | 1.3 | 1 | 30% | 43% | **8%** |
| other auditors | 196 | 9% | 8% | 84% | 0.3 | 98 | 26% | 19% | 47% |
| workers | 200 | 6% | 7% | 89% | 0.1 | 24 | 17% | 19% | 57% |
| log nodes | 48 | 9% | 17% | 74% | 0.2 | 30 | 7% | 13% | 74% |
| commit nodes | 3 | 27% | 24% | 47% | 2.8 | 27 | 12% | 17% | 62% |
| the primary's storage nodes | 8 | 23% | 43% | **25%** | 2.7 | 30 | 21% | 25% | 46% |
| other storage nodes | 24 | 13% | 11% | 75% | 1.4 | 90 | 16% | 16% | 61% |

What the median worker node waited for. Every other role waits for the workers' transfers.

| | the main job | `"max"` |
|---|---|---|
| a round: the log, the read, the commit | 5, 74 and 73 ms | 11, 56 and 184 ms |
| the next round waited for the ordered rate | 91% of the time | **69%**, which was the audit's grant |
| for answers, with as many attempts under way as it may have | 8% | 31% |
| for a free receipt slot, or for readers | 1% | under 1% |

## What it shows

1. **The machines wait, so coordination has to change.** At `"max"` the audit held the load back for 43 s of 62, mostly for readers of single rows. A reader counted as late once three steps took over 120 ms, and a read from a storage node that is being scanned takes half of that by itself.
2. **A round is long.** With 24 worker nodes and 16,384 attempts each, 250 to 330 ms allow about 1,200,000 a second. A read waits for the slowest of 30 shards. A shard's one thread spends 33 to 44% of its samples in scans and 11 to 15% on checkpoints, and only 10% on applying commits.
3. **One machine is full: the lead auditor.** Under load most of its core goes to the count of its messages, in the tunnel and the kernel. Its own profile is half signing and sockets, and a quarter JSON and the merging of facts.

The main job is within twice its limit. Beyond the load, it spends 30 s on starting and opening, and 15 s on spreading the verdict. Its fullest machines are the primary's, because each of 200 worker nodes reads all eight shards in every round.

## Two further runs

- **The next ceiling.** A trial build on the 300 machines let readers lower nothing. It committed 1,017,000 and 1,221,000 a second in two stretches of 4 s. Then a profiler was attached to the lead auditor and to 30 other nodes, and that stall was enough to unseat the leader. Auditors took the lead ten more times. Each successor began from its predecessor's braked grant, which fell from 510,000 to 2,000 a second. The run passed, with 309,235 verified a second.
- **A third cut off.** On the 500 machines, 148 nodes and the lead auditor were cut off under the main job's load, and two bugs struck 9 s later. Both were reported within 1.3 s. They were named exactly, and proven first, after 7.9 s (`lost-acked-commit`) and 5.7 s (`skipped-stream-entry`).

The two visits took 153 core-hours.

## The questions for the second visit, written before it

[The controller is replaced](one-controller.md), a shard sums its own pages, and its scans yield to reads. On the same 300 machines, which no smaller fleet can stand in for:
what does `"max"` verify now, what is the next ceiling, and how soon is a bug named at that rate with a third of the harness and the leader cut off?

## The question for the third visit, written before it

On the second visit workers waited for receipt slots for 81% of the time, and 23% of the attempts aborted, far more than the skew explains. Do twice the slots, and four times the memory of recent writes, bring those 300 machines to 1,500,000 a second? And what does the main job's table look like now?

## The table after those changes

Each column is one run of `"max"` with 200,000,000 accounts, on another set of 300 machines, and every run passed. The store and the harness were made quicker between the first two as well, so **no gain here is one change's alone**.
The third differs from the second mainly by the slots and the memory of recent writes, and its machines lost less time to the hypervisor. The last column is the main job, on the third visit's 300 machines.

| | first visit | second | third | the main job |
|---|---|---|---|---|
| committed a second | 519,110 | 986,431 | 1,389,868 | 59,649 |
| **verified a second** | 382,312 | 936,459 | **1,279,648** | 58,628 |
| attempts aborted | 5% | 23% | 16% | 55% |
| it took, beside the limit as counted above | 154 s, 23 s | 123 s, 34 s | 119 s, 40 s | 99 s, 62 s |
| start: half, 90%, last | 3.2, 4.3, 7.5 | 3.7, 5.1, 8.4 | 3.4, 3.7, 8.0 | 3.3, 4.4, 7.9 |
| opening | 57.3, 57.6, 58.4 | 40.4, 41.1, 42.0 | 39.7, 40.5, 41.0 | 22.8, 23.6, 24.0 |
| load | 119.1, 119.9, 120.5 | 107.0, 107.9, 108.6 | 101.5, 102.3, 103.0 | 84.6, 85.3, 85.8 |
| closing | 141.2, 142.0, 142.6 | 111.3, 111.9, 112.7 | 107.1, 107.8, 108.3 | 86.2, 87.0, 87.6 |
| end | 152.0, 152.8, 153.8 | 121.3, 122.2, 123.2 | 117.5, 118.3, 119.1 | 97.1, 97.7, 98.6 |
| under load: computing, sending, stolen, waiting | 19, 18, 8, 56% | 22, 15, 8, 56% | 24, 16, 5, 58% | 10, 9, 3, 79% |
| disk busy; MB/s out of each machine | 1%; not measured | 1%; 7.5 | 1%; 9.7 | 1%; 0.5 |
| the lead auditor was busy | 92% | 56% | 53% | 50% |
| the audit held the load back | 43 s | 5.7 s | 1.9 s | |
| a round: the log, the read, the commit, in ms | 11, 56, 184 | 15, 88, 149 | 14, 64, 249 | the read 21, the commit 97 |
| the next round waited for: the grant, answers, slots | 69, 31, 0% | 10, 6, 82% | 5, 81, 14% | |
| one transfer on the slowest worker node: typical, slowest 1% | 422, 713 ms | 317, 610 ms | 311, 776 ms | 106, 227 ms |

The shares of a row can add up to a few percent over 100, because a thread's time and the machine's are counted apart. Only the start has a tail, of 4 s: a few machines of usual speed are fully busy starting Java.

On the second visit, 51 harness nodes and the lead auditor were also cut off at about 1,000,000 a second, and `lost-acked-commit` struck 7 s later. It was reported after 9.9 s, and named exactly, and proven first, after 11.0 s. The load went on at 400,000 to 700,000 a second.

## What stands in the way

The aim of 1,500,000 verified a second was missed by 15%. Seven stretches of 4 s committed between 1,570,000 and 1,970,000.

- **The commit takes 249 ms, and workers wait for it.** It grew when more was in flight, so it is now a queue, though no machine averaged over 82%. A commit waits for the slowest of eight groups, and a read for the slowest of 30 shards. The rate fell under 1,000,000 for 8 s, at a time when one shard of the primary was full. More in flight is not likely to help again.
- **16% of the attempts abort,** where the skew explains about 7% by a rough count. The rest was not traced.
- **The first 4 s of load and the close** cost about 13% of a run of 60 s.
- **The opening takes 37 s, of which the machines wait for 65%.** Hosts find each other until about 12 s, Java starts until 19 s, and the commit nodes are busy starting until about 28 s.

All visits together took 233 core-hours.

## The question for the fourth visit, written before it

The samples of the third visit show two causes that only one-core machines of unequal speed have. Clients send their batches to the commit groups in turn, so what is in flight gathers at the slowest leader. And the dip of 8 s came 30 s into the load, when every shard wrote its checkpoint at once.
On the same 300 machines, what do a choice of the quicker group and a paced checkpoint gain, with the two builds run in turn?

The figures of that visit were lost before they were written down. Its notes say that the commit took longer whenever more was in flight, though no commit node was full, and that the dip after 30 s stayed.

## The questions for the fifth visit, written before it

One machine has no carriers and no real network, so it cannot answer these. What does the release verify on 300 machines, and do [larger entries and a larger first heap](twice.md) add to that? Is a bug then named within 15 s, with a third of the harness and the leader cut off? If 300 machines hold, does the main job hold on 1,000?

## The fifth visit

The two builds ran in turn on the same 300 machines, at `"max"` with 200,000,000 accounts, and every run passed. The first is `3232b1ae`. The second adds the larger entries and the larger first heap, which were not measured apart.

| verified a second | first run | second | third | median |
|---|---|---|---|---|
| without | 1,149,903 | 1,345,429 | 1,260,259 | 1,260,259 |
| with | 1,466,461 | 1,580,373 | 1,417,211 | **1,466,461** |

That is 16% more, and the ranges do not overlap. The median misses the aim of 1,500,000 by 2%. The build without the change is no quicker than the third visit's, on other machines, so the choice of the quicker group and the paced checkpoint have shown no gain.

This is the table of the last and slowest run with the change:

| | |
|---|---|
| it took, beside the limit as counted above | 122 s, 43 s |
| start: half, 90%, last | 3.8, 5.1, 8.1 s; the last three were fully busy starting Java |
| opening | 42.5, 43.3, 44.4 s |
| load | 105.0, 105.6, 106.2 s |
| closing | 109.5, 110.2, 110.7 s |
| end | 120.6, 121.2, 121.8 s |
| under load: computing, sending, stolen, waiting | 25, 17, 8, 52% |
| disk busy; MB/s out of each machine | 1%; 10.5 |
| the lead auditor was busy; the busiest machine | 55%; 90% |
| a round: the log, the read, the commit | 26, 66, 392 ms |
| the next round waited for: the grant, answers, slots | 14, 84, 2% |
| one transfer on the slowest worker node: typical, slowest 1% | 516, 1,020 ms |

The machines still wait for half of the time, and the workers wait for the commit. In the quickest run the readers of single rows set the pace instead.

### With a third of the harness and the lead auditor cut off

The cut came 20 s into the load, and lasted 30 s.

| load | bug | reported after | named after | the close |
|---|---|---|---|---|
| 60,000 a second | none | | | passed, with 57,850 verified a second |
| 60,000 a second | `lost-acked-commit` | 0.6 s | 4.2 s, proven first | about 100 s |
| the same run | `skipped-stream-entry` | 0.6 s | 2.1 s, proven first | |
| `"max"`, about 1,400,000 a second | `lost-acked-commit` | 8.4 s | 15.6 s, exact, but not proven first | **stopped after 5 minutes** |

The run at `"max"` was repeated to look at its close, which again made no progress for the 70 s that it was watched. The verdict was already written, and right. But the lead changed hands five times in 40 s, and each successor began again from the heartbeat before the cut.
The leader's one core was full. Its stacks showed the decoding and merging of the other auditors' facts, which had grown to 250 KB, and the listing of 277,000 transfers that were settled with no reply. A leader that is so busy falls silent, and another takes over.
A first guess was the new store code, but no load was running by then. The likely cure is to send the tallies of passed windows only to the candidates, and to count those transfers once. Neither was tried, and the bug is in the known issues.

300 machines did not hold in that case, so 1,000 were not asked for. This visit took 195 core-hours.

## The question for the sixth visit, written before it

The leader's work for each message no longer grows with the backlog. The simulation agrees, but it leaves out the cost of rows, and 32 cores cannot carry 1,400,000 transfers a second beside 99 auditors. So only 300 machines can answer this: with a third of the harness and the leader cut off at `"max"`, is a bug named within 15 s, does the close end, and does a sound run pass? If all of that holds, does the main job hold on 1,000 machines?

## The sixth visit

It had two parts, each on 300 fresh machines. The cut came 20 s into the load and lasted 30 s, and the bug was `lost-acked-commit`. Each row is one run.

| build | load | bug | result | leaders after the cut | the close |
|---|---|---|---|---|---|
| `e58083cc` | `"max"` | yes | reported in 8.5 s, named in 12.1 s, proven first | 4 | 126 s |
| `e58083cc` | `"max"` | no | **inconclusive**: a deputy ran out of heap | over 8 | 81 s |
| `93e9a49d` | `"max"` | yes | reported in 6.2 s, named in 14.4 s, proven first | not counted | 84 s |
| `93e9a49d` | `"max"` | no | passed, with 580,220 verified a second | 1 | 4 s |
| `93e9a49d` | 60,000 a second | two | both reported within 2.0 s, named in 7.9 and 8.5 s, proven first | not counted | 39 s, of which 22 s waited for the cut to end |

The first build ended the close, but did not end its cause. Of 576 stacks of its leaders, about 90 decoded the deputies' reports and 75 checked the signatures of incoming frames, because every report repeated the positions of 229,000 fences. Meanwhile each new leader let the load run on, though nothing had been verified for 65 s, until 50,000,000 transfers waited and one deputy's heap was full. The second build keeps fences away from the leader, and pauses the load for the deputies' heaps.
In the sound run that passed, the load took 117 s in place of 60. The readers of single rows had fallen behind during the cut, the grant fell to 94,000 a second, and it then rose by only a tenth every 2 s.

With no fault, three runs of `93e9a49d` verified 1,698,032, 1,105,114 and 1,459,973 a second, so the median misses the aim again. In the slowest, the readers of single rows set the pace for most of the minute. In the two slower runs a commit group also changed its leader, and in one of them Java logged a pause of the whole machine. The gauge of the readers was left alone, because a looser one would leave more commits unread.

1,000 machines were then asked for, and refused: no more than 500 were to be had. This visit took 165 core-hours.

## The question for the seventh visit, written before it

A run of 60 s spends a quarter of its load at half the rate, while Java compiles, and one stall decides its figure. What do 300 machines verify over 120 s, by the median of three runs, and does the newest build still name a bug within 15 s under the cut? The figures for 60 s stand, whatever the answer is.

## The seventh visit

The build was `8ce2a42d`, on 300 fresh machines. Three runs of 120 s passed, and verified 1,535,376, 1,733,316 and 1,508,905 a second. So the aim is met over two minutes, narrowly, and not over one. No run of 60 s was made on these machines, so the two series do not show what the longer load gains by itself.
In the first two runs the audit set the pace for nine tenths of the time, and its slowest stage was the readers of single rows. They are the next ceiling.

Under the cut, `lost-acked-commit` was reported after 4.0 s and named after 5.3 s, and the run ended 13 s after the cut had healed. That was the first run on these machines, and it averaged only 870,000 a second. So it does not show how much of the gain over the sixth visit is due to the last two changes.
On one machine the sampler failed as a node ended under it, which is mended. This visit took 78 core-hours.
