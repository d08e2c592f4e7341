# What is left of speed

**The problem.** The built-in plan, the idle harness and top speed still missed their aims after [two](short-runs.md) [rounds](own-rows-and-one-tally.md) of work.
This round profiled every JVM again, and tried the remaining options of the JVM. None was kept. Every run passed.

## The built-in plan

The quick compiler is 41% of the profile, JSON 13%, and starting the logger 2%. The commit nodes are not in it, as they are killed before they write theirs.
Four runs of each on four cores, with eight runs side by side:

| option | seconds | CPU-seconds |
|---|---|---|
| none | 21.0 to 21.6 | 55 to 59 |
| no inlining | 21.2 to 21.7 | 58 to 59 |
| no loop optimisations in the quick compiler | 20.9 to 21.9 | 56 to 59 |
| no sweeping of compiled code | 21.0 to 21.7 | 56 to 59 |
| no verifying of classes | 21.0 to 21.8 | 55 to 58 |
| young heaps of 6 MB | 20.7 to 21.5 | 56 to 58 |
| compile thresholds x 0.1, not 0.03 | 19.9 to 20.5 | 54 to 56 |
| x 0.5 | 19.6 to 20.8 | 56 to 58 |

Later compiling gains a second, and was not kept because it [costs commits on starved cores](light-runs.md).

## At 100 transfers a second

Network threads are 38% of the harness, the auditors' loops 24%, readers 12%, saving facts 9% and the log 7%. Sending and decoding the readers' beats is 5%.
So even with no saving and no such beats, 0.74 cores would fall by only a seventh, plus the beats' share of the sockets. The aim of 0.2 needs far fewer messages of every kind, and their periods are the times in which a brief fault is seen or a dead node replaced.

The guess that log nodes spin when starved found no support. Their catching up and tidying go by a tick of 250 ms, and the log's own thread is about a quarter of an idle log node. The rest is mostly its sockets and its stand-in auditor.

## Six cores

`benchmark.toml` for its 60 s, in thousands of verified transfers a second. The runs of one column went side by side, so only compare within a column.

| option | five at once | five at once | three, crowded host | three | three, quiet host |
|---|---|---|---|---|---|
| none | 65 | 115 | 95 | | 206 |
| young heaps of 16 MB | 55 | 98 | | | |
| young heaps of 256 MB | 97 | 134 | | | |
| that, and only the quick compiler | | | | 136 | |
| no unrolling, and no speculation | 99 | 118 | | | |
| loops optimised sooner | 78 | 135 | | 153 | |
| that, and 256 MB | | | 77 | | |
| and the quick compiler ten times sooner | | | 110 | | 214 |
| and methods with no loop optimised ten times later | | | | 167 | 213 |

The host decides more than any option. On the quiet one they gain 4%, which is noise. Larger young heaps won twice and lost once, for 3 GB.
Compilers take 60 to 80 of a run's 400 CPU-seconds, and network threads 90.

On the crowded host the loss is in the pace. A cold snapshot lagged 3.5 to 5 s, and the grant fell to between 3,000 and 6,000 a second.
It stayed near that for 6 to 17 s with hardly any lag. Whether the wary rise or a cut for the readers held it was not told apart. That is the next thing to try.

## 32 cores

Young heaps of 768 MB verified 845,602 a second against 827,923, in one run of 30 s each. That is noise.

## Stalls

A fleet once [stood still for 2.6 s](figures-of-0.2.0.md#stalls-when-a-node-is-lost) when its lead auditor was lost. On ten cores at the full load, each of four nodes was paused, cut off and killed once, for 4 s.
The stall is the longest run of tenths of a second in which the workers heard of under a tenth of the planned commits.

| node | paused | cut off | killed |
|---|---|---|---|
| the commit leader | 0.6 s | 0.6 s | 0.1 s |
| a storage node of the primary | 0.4 s | 0.4 s | none |
| the lead auditor; a log node | none | none | none |

Nothing was changed for this, and no fleet was measured so.
