# Faults an hour: 1.9 times, not three

**The problem.** A campaign on a throwaway PostgreSQL confirmed [1.55 times](warm-seeds.md#one-more-run-at-a-time-155-times) the faults of 0.5.0, and the aim is three.

## The roofline

Three times is about 5,500 faults an hour. On 32 cores that are 90% busy, that leaves 19 CPU-seconds for a fault, or 93 for a seed of five faults. A seed took 130.
Waiting is free as long as another run can use the cores. But a run costs about two cores for as long as its nodes are up, whether the store commits or not. So only two things help: a cheaper second, and fewer seconds for a fault.

With 14 runs at once, a seed's median times were 7.3 s for its cluster, 2.6 s for the opening, 44.7 s of load, 4.0 s for the close and 1.3 s to stop. The plan asks for 20 s of load; the rest is spent in holding faults and waiting for recovery.
A profile of the whole machine for 25 s gave these cores:

| | cores |
|---|---|
| the harness's nodes, without their compilers | about 11 |
| PostgreSQL; 1.9 of it is page faults, and starting and ending processes | 7.9 |
| the launchers' relays, through which all traffic of a seed with network faults goes | 2.5 |
| compilers, as new runs were still being added | 1.3 |
| the launchers' own loops | 0.9 |
| the members' scripts, which start `sleep` ten times a second | 0.7 |
| clones and copies of disks | 0.2 |
| idle | 5.8 |

So the first guess, that the cluster should be cloned from a template, would gain a few percent at most. It was not built.

## Compilers of warm nodes

Eight campaigns ran side by side on four cores each, with the same seeds and one run at a time. These are the CPU-seconds of the harness's nodes and the campaign's own process, from one run of each.

| option | seconds 0 to 60 | 60 to 150 | 150 to 260 | of the last, compiling (launcher too) |
|---|---|---|---|---|
| the quick compiler with hardly any inlining, as for a cold run | 112 | 129 | 147 | 4 |
| its usual inlining | 110 | 119 | 131 | 5 |
| that, with thresholds x 0.3 in place of 0.03 | 113 | 126 | 135 | 7 |
| twice its usual inlining | 139 | 141 | 137 | 14 |
| **its usual inlining, and huge pages** | 105 | 111 | 116 | 5 |
| both compilers | 159 | 210 | 199 | 94 |
| both, with less inlining | 143 | 161 | 155 | 38 |
| that, with thresholds x 0.3 | 158 | 167 | 162 | 58 |

Inlining and huge pages each save a ninth. The guess was that the optimising compiler would halve the time of a node that lives for hours. The profile is too flat for that: after four minutes its code was at best about as quick as the chosen option's, and it was still compiling. A longer trial was not made.

## The other changes

None of these was timed by itself.

- On a kernel that lists no process's children, each launcher read the whole table of processes for each member every second. It now keeps one table, and asks only new processes for their parent. The launchers still took 0.35 cores a run afterwards, against 0.45 before, so the relays are most of it.
- During a cut, each of the launcher's own connections had all nodes searched for its owner twice a second. It is now known as the launcher's.
- When the new leader was killed just after a failover, the fault was held for 33 s in each of three cases, since the old leader was still being cloned and nobody could be elected. It is now held as long as after the kill of a standby.
- Runs are added up to 90% busy, in place of 85%. With 92% and a limit of 96%, `HeadroomTest` showed that an overloaded machine sheds runs too slowly.

The rests between moves were left alone. They are a tenth of a seed, and the audit verifies its snapshots in them.

## The result

`python3 tools/bench/campaign.py`, in turn on 32 cores with nothing else on them. 0.5.0 ran with `--seconds 115 --skip 45`. The new build ran with `--seconds 235 --skip 135`, since it adds runs for its first minutes. All 201 runs passed.

| | faults an hour after the start | with the start | CPU-seconds a run | runs at once | busy cores |
|---|---|---|---|---|---|
| 0.5.0 | 1,885, 1,772, 1,759 | 1,431, 1,693, 1,689 | 163, 158, 157 | 8 | 23 |
| now | 3,307, 3,332, 3,433 | 2,849, 3,112, 2,934 | 122, 116, 119 | 12 | 25 |

**That is 1.9 times, so the aim is missed.** The build before these changes was not in this series. It had 2,922 earlier, in a window that began 35 s sooner.
One run of a draft that aimed at 95% busy reached 14 runs and 3,410, with no huge pages and the long hold. So more runs at once gain little, and the later changes do not stand out from the noise.

What is left is the cost of a second. The harness and the queries that it sends are two thirds of it. Next come relays that copy in the kernel and look up one socket in place of all, and fewer tries to connect to a server that is starting, of which a seed made 600.

## Memory over many seeds

`tools/bench/warm.py` ran 100 seeds on PostgreSQL, one at a time on four busy cores. All passed.

| | after seed 4 | after seed 99 |
|---|---|---|
| live heap of the launcher | 18.9 MB | 21.6 MB |
| live heap of the four nodes that no fault killed | 15.0 to 17.2 MB | 15.7 to 17.9 MB |
| their threads, and open files, when idle | 17, and 52 | 17 or 18, and 52 |
| resident memory of the launcher | 197 MB | 305 MB |
| resident memory of those nodes | 140 to 154 MB | 166 to 212 MB |

The heaps count up to 5 MB of gaps, which the tool now has the collector close. Two things grew, and are mended, though 100 seeds have not been run since.

- Each run's garbage took up new pages of the old heap, which is not collected until it is full. A process now collects after each job.
- A finished job interrupted JNA's cleaner, which never ran again. The launcher kept 23 small native blocks for each seed.

The launcher also keeps each run's secrets, about ten short texts, so that they stay masked.
