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
A pool's idle thread with no timer is let be, since nothing can give it work. A collection closes the sockets that nothing refers to, so throwaway clusters needed no `close`.

The store's own nodes always start cold, as do nodes with a disk or clock of their own, and all nodes of a plan with the user's jars.

Bundled adapters got a new class loader each time that one was asked for, several times in one launcher. Their code would have stayed cold, so each jar now has one loader.
