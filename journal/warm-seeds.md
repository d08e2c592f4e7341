# Warm seeds

## The problem

What a team gets from a night is the number of faults that were tried. Here is where a seed's time went in 0.5.0: throwaway PostgreSQL 15, 2,000 accounts, 200 transfers a second, 20 s of load, seeds 1 to 4, on four cores of a busy machine. The times come from the reports and from the times of the files.

| step | seconds |
|---|---|
| the launcher starts, and checks the plan | 0.7 to 1.0 |
| disks, `initdb`, two clones and the subscriber | 2.5 to 5.5 |
| the claim | 0.2 to 0.3 |
| eight JVMs start, and the opening | 8.3 to 10.8 |
| load, with the waits around 4 or 5 faults | 23.9 to 37.4 |
| the close | 3.2 to 3.7 |
| the nodes stop, disks are copied out, the report | 0.6 to 2.1 |
| **all** | **46 to 56** |

The harness took 73 to 87 CPU-seconds of each seed, and PostgreSQL 20 to 22. So the wait for Java is a fifth of a seed's time, but over half of its CPU, and CPU decides how many seeds a machine can run at once.

## What is kept

| option | why not, or why |
|---|---|
| One long run with a chapter for each seed. | Reasoned. It has one verdict, stops at its first finding, and a seed is no longer a plan that `run` repeats. |
| The campaign owns the nodes, and each run has a new launcher. | Reasoned. Faults, exit statuses and logs all go by the launcher being a node's parent. A cold launcher also costs over 4 CPU-seconds. |
| A class loader for each run. | Reasoned. It would isolate runs, and lose the compiled code, which is the whole gain. |
| **Each job of a campaign has one launcher, which keeps its nodes.** | Both run the same loop. A job gets the arguments that a new process would have had. |

## Nothing of one seed may count in the next

The first idea was to make every class close what it opens, and to test that. That is a promise about some sixty pools and several drivers, which any later change could break in silence. A write that an old thread sends into the next run would be a false alarm.

So a process proves it instead. After each job it looks at its own threads and at `/proc/self/fd`. If anything is left that could act, it exits, and the next run starts that node cold. A leak therefore costs seconds, and never an answer.
A pool's idle thread with no timer is let be, since nothing can give it work.

At first a garbage collection closed whatever nothing referred to. That hid three owners that closed nothing, and made a test depend on the collector. Now a worker node closes its file of replies, and drops a reply that comes later, as a dead process would. The throwaway clusters of PostgreSQL and MySQL close their connections. No collection is left.

On a cluster that stays up, auditors still retired after about one run in two. Their readers of the WAL waited up to a second for the server's next message, and a throwaway cluster had hidden that by stopping. A store now cuts its streams when it is closed.

The store's own nodes always start cold, as do nodes with a disk or clock of their own, and all nodes of a plan with the user's jars.

Bundled adapters got a new class loader each time that one was asked for, several times in one launcher. Their code would have stayed cold, so each jar now has one loader.

## What each change gained

The same plan on four cores of a busy machine, in seconds. Each figure is of two or three seeds.

| | launcher | opening | close | the harness's CPU |
|---|---|---|---|---|
| 0.5.0 | 0.7 to 1.0 | 8.3 to 10.8 | 3.2 to 3.7 | 73 to 87 |
| warm, from a job's second seed | 0.1 | 2.7 to 2.9 | 3.4 to 3.5 | 41 to 56 |
| and the auditors hurry | 0.1 | 1.1 to 1.2 | 3.1 | not measured alone |
| and the close knows when the last fault was applied | 0.1 | 1.2 to 1.5 | 1.3 to 2.3 | 36 to 47 |

The close had a watch of its own on the launcher's pulse. It took the first pulse that it saw for a new one, and so waited 2 s in every run with drawn faults.

On a cluster of three that stayed up, 5.5 and 5.9 s passed between one seed's load and the next's, before that last change. Later, with streams that end with their store and the launcher's sign of life every 8 s in place of 3, it was 4.2, 3.3 and 2.2 s on eight cores, and 3.9 s on two. Those changes were not timed apart. The aim is 5 s.

The first 82 seeds of a campaign, two at a time with 6 s of load, all passed. Over 40 runs each, a launcher's resident memory went from about 200 to 245 MB, an auditor's from 160 to between 170 and 195 MB, and a worker node's from 142 to 175 MB. So it still grows by up to 1 MB a run, and the cause was not looked for. No process serves more than 200 runs.

A warm harness still takes about one core at 200 transfers a second. Its profile is flat: the auditors' loop has a fifth, the network threads a sixth, and reading the members a third.

## The auditors hurry only on one machine

[The quicker opening](short-runs.md) is now in the product for runs on one machine. A fleet's hosts took far longer to arrive than it saves, so fleets got it only [later](outside-the-load.md). The existing simulations go on playing the slower timing, and `HurrySimulationTest` plays the other.

An earlier form hurried in every schedule, and also sent the last heartbeat early. Seven tests then had a seed that failed, and two tests of known issues passed. They were played again with `-Dsim.hurry=true` on the product's own timing:

| test | seed | at first | with the product's timing |
|---|---|---|---|
| `MadeUpReadsSimulationTest` | 3 | a balance that was made up for 0.6 s was not found, and the run passed | the same, but the hurry is not its cause |
| `BorrowersOwnFaultSimulationTest` | 7 | an `aborted-commit` on two sound replicas | mended, and now a test |
| `OffChainSimulationTest` | 20 | the close never ended | holds; seed 32 blames the right copy for an `undone-commit` in place of a `stray-write`, which was not examined |
| `SlowLinkSimulationTest` | 9 | a torn commit was named as `wrong-balance` | holds |
| `PaymentSimulationTest` | 19 and 4 | two entries for one flaw; `history-lost` on a sound store | the same; both are known issues |
| `PaceSimulationTest` | 2 | 157.6 transfers a second, of 160 | the audit lags 69 s behind slow scans |

The first looked like a false pass that the hurry had brought. Of 100 seeds, that lie was missed in 25 without the hurry, in 36 with it, and in 37 if the lead auditor did not die either. A lie of 1.9 s was missed in none. Workers' reads are sampled five times a second, and the test's three seeds had been lucky. The guarantees now state that limit, and a test plays the longer lie with the hurry.

## More runs at once: it failed

The aim was three times the faults of 0.5.0 on 32 cores. A seed is mostly load and waits, so that needs about twenty runs at once, in place of eight. [The patch](warm-seeds-more-runs.patch) adds a run each second while the machine is under 80% busy. `python3 tools/bench/campaign.py --seconds 165 --skip 95`, in turn:

| | faults an hour after the start | runs at once | CPU-seconds a run |
|---|---|---|---|
| 0.5.0 | 671 on a host that was short of CPU, 1,904 and 2,033 | 8 | 275, 172 and 158 |
| warm, with the patch | no result within 330 s, 0 and 95 | 16 or 17 | 403 and 337 |

The machine was overloaded, with hundreds of threads waiting for a core or the disk. No job reached a second seed, and nearly all runs were inconclusive. The likely cause is that a run is nearly idle while its cluster forms, so the patch doubled the runs before the first eight had started their JVMs.

The guess that 0.5.0 leaves half of such a machine idle was wrong too: eight runs keep it 79% busy, and write 300 MB a second. So three times needs a run of under 70 CPU-seconds in all, and less writing. A next try should add one run only after a warm run has ended, and spare a run that passes the copying of its disks.

The built-in plan took 15.0 to 15.1 s there, against 15.0 to 17.2 s for 0.5.0, so the aim of 13 s is missed too.

## One more run at a time: 1.55 times

A campaign now adds a run only when one has ended, and only if the cores would stay under 85% busy. `python3 tools/bench/campaign.py --seconds 220 --skip 100`, in turn on 32 cores. All 190 runs passed. The host was crowded during the first round.

| | faults an hour after the start | with the start | CPU-seconds a run | MB written a second | runs at once |
|---|---|---|---|---|---|
| 0.5.0 | 1,030, 1,904, 1,885 | 1,151, 1,742, 1,708 | 210, 157, 163 | 162, 274, 268 | 8 |
| 0.6.0 | 2,154, 3,063, 2,922 | 1,769, 2,475, 2,430 | 157, 130, 134 | 90, 139, 139 | 8 or 9 |

**The aim of three times is missed.** Eight warm runs already keep 24 cores busy, so hardly any is added, and the gain is that of shorter seeds. The auditors take 6.2 cores, PostgreSQL 4.5, the launchers 3.8, and log and worker nodes 2.5 each. Two fifths of it all is in the kernel.
What stands in the way is the cost of a nearly idle harness. At 100 transfers a second it takes one core on that machine, as it did in 0.5.0.
