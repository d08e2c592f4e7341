# How long commits stop at a failover

## The problem

A campaign's run has 12 s of load, and losing the commit leader took over a second of it, sometimes
several. The measure here is the longest gap between two transfers applied on a storage node, traced in a
build made for the purpose. A small run is the default plan on 4 cores; the full load had 8. Other work
kept the machine's remaining cores busy. Each cell is the range of 5 to 7 failovers.

| the leader is | small, before | small, after | full, before | full, after |
|---|---|---|---|---|
| killed | 0.9 to 2.9 s | 0.27 to 0.37 s | 0.8 to 1.9 s | 0.17 to 0.52 s |
| paused | 1.0 to 1.6 s | 0.71 to 0.81 s | 1.1 to 1.5 s | 0.68 to 0.84 s |
| cut off | 1.0 to 1.6 s | 0.64 to 0.85 s | 1.0 to 1.5 s | 0.52 to 0.72 s |

## Where the time went

A Ratis follower sleeps for a random timeout and only then checks how long the leader has been silent,
so a timeout of 0.5 to 1 s notices after 0.5 to 2 s.

| option | verdict |
|---|---|
| Shorter timeouts | Reasoned only. The same setting makes a leader step down when a follower's sync is slow. |
| A timeout of 250 ms on pre-votes | 1 of 40 partitions took 4 to 5 s, against 3 of 40. Too little to tell, and it would stop elections on a slow network. |
| Ask a quiet leader whether it still leads; the better log stands when both followers have lost it | Chosen. A dead process refuses the question at once, and a live one answers on its network thread. |

Two smaller delays went earlier. Clients waited out their 3 s timeout on the old leader; they now give those
calls up as unknown once another node answers as leader. And a candidate sent its vote for the other only
when its own round had timed out on the silent peer; it now ends that round at once.

## The slow tail

It had been put down to votes that queue behind appends. The log of the 2.9 s above showed another cause.
A leader that steps down holds the server's lock while it waits for its sending threads. One of them,
just told of a newer term, waits for the same lock, and Ratis gives up after 5 s. Until then that node
cannot vote, so a second failover waits too. The transport now reports a newer term without the lock.

## Elections that nobody needed

Small runs had none: four of 23 s on two cores before the change, and after it two on two cores and two
on one. The full load on two cores, far beyond what they can carry, is another matter. There collections
stop a commit node for over a second.

| limit on silence | changes of leader in each run |
|---|---|
| Ratis alone | 0, 0, 2 |
| a fixed 460 ms | 2, 6 |
| 450 ms, or three times the longest stall of the last 10 s | 2, 2, 5 |

These runs did not show that the adaptive limit helps, and nor did a second set on two busier cores: 9, 10 and 7 terms with a leader, against 9 and 8
with a fixed 450 ms. It was removed. All of these runs ended with too little load.

## At half of top speed, on one-core machines

Fleets of 24 at 180,000 a second and of 100 at 300,000, about half of the best that each has reached, with one node lost for 4 s every 20 s. A stall is the longest time in which fewer than
10,000 transfers committed, traced on the commit nodes in a build made for the purpose. With no loss of a leader it reads 0.1 to 0.25 s. All five runs passed.

| node | killed | paused | cut off |
|---|---|---|---|
| the commit leader, 24 machines | 0.53, 0.58, **1.86** s | 0.69, 0.80, **1.04** s | 0.63, 0.76, **1.34** s |
| the same with Ratis's timer alone | 1.76, 2.31, 2.35, 2.35 s | | |
| the commit leader, 100 machines | | 0.67, 0.82, **1.27** s | |
| a primary | 0.12 s | 0.54 to 0.55 s | 0.57 s |
| a log node, a worker node, a gateway or another commit node | up to 0.25 s | up to 0.20 s | up to 0.17 s |
| the lead auditor | 0.12 s; **1.51** s in the run with Ratis's timer | **1.92, 2.61** s | 0.15 s |

So the early election stays, though it calls Ratis in the old leader's name. The aim of 1 s is missed in 4 of 12 losses of the commit leader. The likely
cause is a JVM that runs the leader's code for the first time, on one core; that was not profiled. After a loss of the lead auditor it is the harness
that pauses the load, until the new leader's audit has caught up.

An earlier set, with losses 10 s apart, and with 20 worker nodes on the 24 machines, was far worse: up to 2.8 s for the commit leader (4.4 s on 100), and 17 s for the
lead auditor (40 s with Ratis's timer alone). That is why an ordered rate no longer asks for more than six worker nodes.

## When the primary is away

Writers then read a replica, which took the log in replies 40 ms apart, and they went back to the primary
as soon as it answered, up to a second before it was fed again. Stale rows mean refused transfers. Now a
node that writers read takes the log at once, and writers return only to a node that has caught up. With
100 accounts and the primary cut off twice for 3 s, two runs had 20,325 and 34,203 aborts before, and four
had 1,095 to 1,832 after. All committed about the 12,000 that were ordered.
