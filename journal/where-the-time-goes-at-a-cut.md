# Where the time goes outside the load, and while a third is cut off

[The earlier tables](where-the-time-goes.md) end with the release before this one.

## The questions for the first visit, written before it

The fixes since 0.6.0 changed the leader, the frames and the workers' reads, and none of them has run on a fleet. One machine cannot carry 1,500,000 transfers a second beside 99 auditors, and starts no 300 launchers at once. 300 one-core machines are the fewest that a plan sizes for that rate.

1. In the main job, and at `"max"` with 200,000,000 accounts, which steps of the opening and of the end take the time, and who waits for whom?
2. While a third of the harness and the leader are cut off at `"max"`, which stage of the audit lowers the grant, second by second?
3. What does a failed run's close wait for at that rate?
4. What do the commit nodes and the workers compute, by a profile?

## The questions for the second visit, written before it

The hosts now meet and part by word, readers have substitutes, the close is finite, and a carrier may have three questions open. Each cause was shown on one machine or in the simulation, but only the same 300 machines give the figures.

1. What is left outside the load, in the main job and at `"max"`?
2. Does the rate hold under the cut, and how long does a copy go unread?
3. What do the open questions gain by themselves, and what does a shorter queue of the workers gain?
4. With the machines' own network cut, how soon is a bug proven first, and how soon has every host ended?

## The questions for the third visit, written before it

In the second visit, the one run of 0.6.0 was quicker at `"max"` than any of the new build, and a failed run's close was slow after a real cut. Both have since had a change.

1. In turn on the same 300 machines, what do 0.6.0 and the new build take for the main job, at `"max"`, and at `"max"` under the cut?
2. With the machines' own network cut, does a failed run now end within 20 s of the cut's end, at both rates?
3. If so, does the main job hold under that cut on 1,000 machines?

## How it was measured

Each visit had 300 other machines, of one core and 4 GB. A fixed loop ran between 0.6 and 1.7 times as fast as on the median machine. On the third visit the hypervisor took 4 to 8% of all cores, and up to half of single machines'. `tools/time_table` sampled every machine once a second.
"Before" is 0.6.0 (`069f8943`), and "after" is `7dd15286`. They ran in turn on the third visit's machines. The cut is the plan's, of a third of the harness and the lead auditor, from second 20 to 50 of 70. The three visits took 81, 156 and 254 core-hours.

## The table

It is of the first pair of runs of each plan.

| | the main job, before | after | `"max"` with the cut, before | after |
|---|---|---|---|---|
| **it took** | **95.9 s** | **85.8 s** | **163.6 s** | **141.5 s** |
| the limit, [as counted before](where-the-time-goes.md#the-table) | 62 s | 62 s | 55 s for its 131,000,000 transfers | 48 s for its 109,000,000 |
| start: half, 90%, last | 2.1, 3.2, 4.7 | 2.2, 3.3, 5.7 | 2.1, 3.2, 4.5 | 2.1, 3.2, 6.4 |
| opening | 20.3, 21.3, 22.1 | 19.3, 19.9, 20.6 | 42.5, 43.4, 43.9 | 24.3, 24.5, 25.7 |
| load | 82.5, 83.5, 83.8 | 80.5, 80.8, 81.0 | 146.0, 146.6, 147.0 | 132.3, 132.8, 133.1 |
| closing | 84.0, 84.7, 85.4 | 82.4, 82.7, 83.0 | 150.8, 151.3, 151.9 | 137.1, 137.5, 137.9 |
| end | 94.9, 95.4, 95.9 | 85.1, 85.4, 85.8 | 162.2, 162.9, 163.6 | 140.9, 141.1, 141.5 |
| opening: computing, sending, stolen, waiting | 26, 10, 3, 62% | 26, 10, 4, 62% | 18, 13, 4, 65% | 29, 17, 4, 52% |
| load: the same | 12, 11, 5, 73% | 14, 13, 6, 70% | 22, 15, 5, 59% | 23, 15, 6, 56% |
| load: disk busy | 2% | 3% | 1% | 1% |
| a round: the log, the read, the commit, in ms | 6, 38, 89 | 6, 75, 64 | 26, 40, 180 | 29, 50, 375 |
| the next round waited for: the rate, readers, answers, slots, in s | 60, 0, 1, 0 | 60, 0, 2, 0 | 74, 2, 21, 2 | 24, 10, 63, 3 |
| one transfer on the slowest worker node: typical, slowest 1% | 101, 222 ms | 136, 340 ms | 354, 684 ms | 672, 1,049 ms |

Only the start has a tail, in which a few machines are fully busy starting Java. Every other phase ends on all machines within two seconds, because all wait for the same event.

## Every run of the third visit

| | 0.6.0 | after | aim |
|---|---|---|---|
| the main job, in s | 95.9, 101.8 | 85.8, 84.8 | 75, **missed** |
| `"max"`: seconds outside the load | 50.8, 55.9, 57.2 | 35.5, 34.9, 35.7 | 30, **missed** |
| `"max"`: verified a second | 1,286,250; 1,981,530; 1,981,863 | 1,274,782; 1,129,432; 1,644,124 | 2,000,000, **missed, and lower than before** |
| `"max"`: longest unread, in s | 1.8, 2.0, 2.0 | 4.5, 2.3, 3.5 | |
| the cut: its worst 10 s, as a share of the 10 s before it | 28, 47, 33% | 25, 44, 40% | 50%, **missed** |
| the cut: longest unread, in s | 23.5, 14.0, 19.0 | 14.6, 17.1, 9.2 | 3, **missed** |
| the cut: the whole run, in s | 164, 216, 210 | 142, 129, 146 | |
| the cut: verified a second | 1,215,142; 1,003,783; 1,056,647 | 957,106; 1,013,454; 1,217,087 | |

Every run passed but 0.6.0's second with the cut, in which an auditor ended with an internal error. The counts by 10 s are what the hosts had heard, so they lag while workers are cut off.

The changes were not run apart on a fleet. Their own entries say what each gained on one machine or in the simulation: [outside the load](outside-the-load.md), [the rate under a cut](rate-under-a-cut.md), [the top rate](top-rate-after-the-fixes.md) and [the close](a-finite-close.md).

## A bug while the machines' own network is cut

A third of the harness's machines were cut off for 30 s, and `lost-acked-commit` struck once. Each row is one run. Every commit that was named was in the end proven first.

| build | load | the bug came | reported after | named after | all hosts had ended |
|---|---|---|---|---|---|
| `da8217f6` | 60,000 a second | in the cut | 1.5 s | 13.2 s | not within 50 s of the cut's end, when we stopped them |
| `da8217f6` | `"max"` | in the cut | 1.3 s | 2.9 s | 18 s after the cut's end |
| `7dd15286` | 60,000 a second | 5 s before the cut | 0.9 s | 3.5 s | 21 s after it |
| `7dd15286` | `"max"` | 1 s before the cut | 9.8 s | 13.9 s | 23 s after it |

The last two bugs were meant to strike in the cut, but the opening had become quicker than we had allowed for. The cut took the machines of the first three auditors, which usually lead.
The aims were 10 s to the report, 30 s to the proof, and 20 s to the end. The first is met. The second cannot be while the cut leaves a log group without its quorum, as it did here. The third is missed by a little: after the cut, the close settles the cut workers' streams, and then waits for the ledger check and the looks at the members.
So 300 machines did not hold, and 1,000 were not asked for.

## What stands in the way

- **The opening, 17 to 19 s in the main job.** It waits for the slowest machine's start of two JVMs, while the others are idle for 62% of the time.
- **The top rate is set by single full machines.** In the second run at `"max"`, the rate fell from 2,060,000 to 240,000 a second. The grant was not lowered. The machine that orders commits was 98% busy, with 27 points of that stolen, and its thread did little work. Why it did not recover was not traced.
- **The new build is slower at `"max"` in all three pairs,** by 1%, 43% and 17%. The cause is not proven. Workers now read their unproven rows again, and in the main job their read takes 75 ms where it took 38. On 32 cores the same builds are 3% apart.
- **Under the cut, the audit still lowers the load.** In the first run its backlog grew to 6 s in the 15 s after the takeover, and the grant then fell from 3,070,000 to 196,000 a second. The slowest stage was the readers of single rows in two runs, and the snapshots in one. The simulation keeps the whole rate, so it leaves out a cost that matters.

## Wrong guesses, and what failed

- We took one run of the second visit, which kept over half of its rate and left a copy unread for 7.7 s, for a sign that the first aim was met. Its rate before the cut had been low.
- Three open questions for each carrier, and a shorter queue of the workers, gave 1,169,791 and 1,000,915 verified a second, and one question gave 840,907. Each was one run, and 0.6.0's own runs differ by more than that. So they showed nothing, and neither change was kept.
- The first visit's profiles were never written, because Java 17 takes no folder for a recording. Three further runs of the second visit were lost: some hosts' results were too large to fetch, and we deleted the rest by mistake.
