# What starting fifteen JVMs costs

## The problem

The smallest run has 15 nodes. Pinned to two cores, load began 12 s after the command, which is more
than the 10 s of load that followed.

## Measurements

The built-in plan, with CPU time read for each thread from `/proc`. These are single runs on a
32-core machine that was heavily loaded by other work; the same flags gave 25.7 and 35.7 CPU-seconds
minutes apart, so only large differences mean anything. All runs had the serial collector and the C1
compiler only.

| options | CPU-seconds until load | CPU-seconds in 5 s of load |
|---|---|---|
| none (first pair) | 25.7 | 4.6 |
| a class archive of all 5,343 classes that nodes load | 23.4 | 4.6 |
| none (second set, on a busier machine) | 35.7 | 3.4 |
| compile thresholds x 10 | 25.1 | 8.7 |
| both | 20.1 | 9.2 |

On two cores the archive moved the start of load from 12.2 s to 10.8 s.

The guess was that class loading was most of it, and that an archive would halve it. In fact the
archive took about 30% off each main thread, and the compiler threads used as much as the main
threads did. Compiling later saves at the start and pays it back within ten seconds of load.

## The first decision

Neither was used. The archive was 44 MB, took 4 s to write, had to be written again after every build,
and needed a training run or a shipped list of classes, all for about a tenth of the start-up.

Small plans get C1 only and the serial collector. Larger ones get C2, and those above 150,000 a
second the parallel collector. These three steps were chosen by reasoning, not compared. Heaps start
small with a high limit, because records pile up only while faults hold the audit back.

Light runs now compile earlier than usual, which costs at the start: see [light runs](light-runs.md).

## The archive after all, and less inlining

A later try listed the lambdas too: 9,196 lines, 2,508 of them lambdas. The built-in plan on four cores of a busy machine, one run each, with CPU read for each thread:

| options | load begins | wall | CPU-seconds | of those, compilers | main threads |
|---|---|---|---|---|---|
| none, while noting classes | 18.4 s | 30.3 s | 82 | 39 | 11 |
| none, on a busier machine | 25.7 s | 37.4 s | 95 | 46 | 14 |
| the archive | 12.3 s | 24.2 s | 62 | 33 | 5.5 |
| that, and thresholds x 0.3, not 0.03 | 10.7 s | 23.2 s | 64 | 26 | 6.4 |
| that, and thresholds x 1 | 10.1 s | 21.9 s | 59 | 17 | 6.6 |
| that, and thresholds x 3 | 9.2 s | 21.0 s | 57 | 11 | 7.1 |
| **the archive, and inlining only up to 6 bytes** | 9.4 s | 21.5 s | 50 | 21 | 5.2 |
| that, and thresholds x 0.3 | 8.4 s | 20.2 s | 49 | 16 | 5.5 |
| that, and thresholds x 1 | 8.7 s | 20.2 s | 57 | 13 | 5.5 |

Later thresholds again only move the work into the load, where two cores lack it. Less inlining had once [cost commits](light-runs.md) on two cores, so that was tried again, in turns, with the archive and 12 s of load:

| plan | usual inlining | up to 6 bytes |
|---|---|---|
| 8 accounts, 1,000 a second | 11,613 and 11,414 committed, in runs of 44 s | 11,796 and 12,025, in 39 s |
| 10,000 a second | 112,219 and 111,011, in 45 s | 112,311 and 113,025, in 40 s |

Who writes the archive:

| option | result |
|---|---|
| the build, from a list in the sources | Not built. The list goes stale, and an archive fits only the runtime and the paths that wrote it, so a release cannot ship one. |
| a process that outlives the first run | Not built. A run promises to leave none. |
| the first run, beside its load, at the lowest priority | On a busy machine it got 2 CPU-seconds in 20 s, and never finished. |
| **the same at the usual priority, with up to 10 s more after the verdict** | The first run on each kind of store pays about 10 CPU-seconds. |

An archive that was damaged inside crashed every command, as the JVM checks only its header. The launcher now verifies it, and has it written anew.
Java 17 archives no class of an adapter's own loader, nor of a jar whose path has a space.

## One compiler thread

On 32 cores those two changes gave far less than on four: medians of 17.5 s and 113 CPU-seconds of the whole machine, against 19.3 s and 128 for 0.3.0, in three runs each.
The four cores had hidden that each JVM starts up to twelve compiler threads there. With one thread in every JVM, the built-in plan took 15.3 s and 55 CPU-seconds in place of 17.3 s and 89, in one run each on another machine. Light nodes now have one.
