# One queue for all tests

## The problem

CI took 33 to 41 minutes on 32 cores, in stages that each left most of them idle: Maven's modules in turn, 35 `IT` classes on eight forks in alphabetical order, the
trials, the overloads, the mutants, the archive. The first failure ended it, and most failed tests had deleted their logs.

## Options

| option | verdict |
|---|---|
| More forks in Surefire and Failsafe | Reasoned only. A fork takes a whole class, the longest of which ran for six minutes, and `cli` still waits for the other modules' tests. |
| JUnit's parallel mode for the `IT` classes, in one JVM | Reasoned only. It cannot order by length, give cores, or lower a priority. |
| Build once, then a queue of jobs, each with a JVM of its own | Chosen. `tools/suite` does it, through JUnit's launcher. `mvn verify` still runs the same tests. |

A job is a class, or a method of an `IT` class with no static state. The simulations are one job, so that their seeds share a pool and a warm compiler, and it runs at idle priority.

## Numbers

On 32 cores of a Xeon whose host took 0 to 25% of the time, from a fresh clone with the packages installed. The 33 to 41 minutes were measured on another machine.

| | |
|---|---|
| wall time, twelve lanes | 16 min 25 s, with four failed tests; then 15 min 46 s, with one |
| CPU time of the processes that were waited for | 416 minutes |
| the build | 20 s |
| the five overloads, on six cores each | 44 s |
| the simulations, beside full lanes | 427 s |
| idle time of the machine | under 10% until the last two minutes |

So the order is no longer the limit: 416 CPU-minutes are 13 minutes of 32 cores. Much of it seems to be in the hundreds of whole runs, each of which starts ten to fifteen JVMs
that had used about 3 CPU-seconds apiece when sampled. A cheaper start is the next step, and it is the product's.

With 2,400 tests the suite took 14 min 59 s and 391 CPU-minutes, of which 283 JVMs for single unit test classes took 26. Four changes together, not timed apart, gave 13 min 10 s and 334:
a dozen quick classes share a JVM; those JVMs, the `IT` classes' and the archive's builds use only the quick compiler; a share of own cores takes its next job at once; and the durations were recorded anew. Each figure is one run, on a shared host.

## Nothing was dropped

`TrialsIT` ran 8 of its 50 trials below 16 cores, without saying so. It now runs all on any machine. `OverloadIT`'s four stores became four methods, so that each can have its
own cores. No other test, seed or trial was changed for the queue. A test that was chosen and gives no result counts as failed.

| | before | with the queue |
|---|---|---|
| test methods in the sources | 1,227 | 1,234: three more overloads, and four of `@KnownIssue` |
| trials | 50, or 8 below 16 cores | 50 |
| seeds | as each test states | the same |
| classes that are mutated | 19 | those, `Checks`, the join, and the judge with its rules |

## What failed

- The whole suite was first tried at idle priority, beside other work. Every Galera test failed: Galera sets its threads' scheduling policy, may not leave the idle one, and crashes. Only work with no clock and no server can have that priority.
- JUnit's default parallel executor is a fork-join pool, and a test's parallel stream would stay inside it, on three threads. The worker-thread executor leaves the common pool to the seeds.

## Tests that said too little

- A test of an open bug counted any failed assertion as that bug. With no transfer committing at all, 9 of 11 simulated ones stayed green. `@KnownIssue` requires the message.
- A mutant that timed out counted as killed. It now survives, and the time limit is 30 s so that a busy machine does not cause one.
- The judge's rules and the join had 537 surviving mutants of 900, and `Checks` had no unit test: only the simulation tested them. With a test for each rule, 11 survive, and each of those gives the same answers.
- A model checker who had not written the queue found all 1,535 test methods in it, and four ways to a wrong green: an exit in mid-test, a private test, a parameterised known issue, and a mistyped pattern. All now fail.
- One "starved" test was [a bug of the product](bugs/budget-passed-in-one-reply.md).
- The kept folders explained two rare failures of `EtcdHistoryIT`. A member that skipped entries was reported for the refused transfer that it applied at the skipped version; the skip now comes first.
  And the test of a power loss synced its members one after another under load, so one kept 20 entries more than the new leader and never served again. The report rightly called it not examined. The test now stops all three while it syncs.
- The trial in all modes at once got too little load beside full lanes. Three such runs on four cores fail in the same way, so it now has cores of its own. The likely cause: Linux shares the cores equally among sessions, so a job with three lanes gets no more than a job with one.
- A second run once got the path of a live one. Whole lists of mounts were compared to tell containers apart, and other tests mount disks at any time. One shared mount now decides. The cause is from reading; the race was not reproduced.

## Nine lanes

With eight lanes on 20 cores, beside other work, the load average reached 700, and nine whole runs failed as on a starved machine. There are now three for every ten cores.

The first seed of the campaign then got 5,692 of the 6,000 transfers that it needs, at a median latency of 180 ms. Its three runs had one session's share of the cores, and so had the simulations, whose idle priority counts only within their own session. That job now has cores of its own, and runs one seed at a time. Its seeds and limits are the same.

The cause is now mended too: the suite writes each job's share to its session's `autogroup`. See [the failure that led to it](bugs/ci-shard-lost-one-commit.md).
