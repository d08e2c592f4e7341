# Drawing faults for a campaign, and shrinking a failure

Status: moves no longer have fixed times; see [holds](holds.md).

## The problem

Stores lose money at bad moments, such as a leader that dies while it is ahead of the others. Faults drawn one at a time, at uniform
times, seldom meet like that.

## What is drawn

| option | why not, or why |
|---|---|
| Independent faults at random times. | Reasoned, not built. Two faults within 300 ms of each other, on the right members, would take thousands of seeds. |
| React to the store, such as killing a member when its log says that it was elected. | It needs a pattern for each store's log, and the plan would no longer say what happened. |
| **Moves: one to two faults at fixed offsets, aimed at `store-leader`.** | Every seed is an ordinary plan, which `run` repeats and `shrink` can cut. |

Which moves a store and a machine can have is found by giving each to the same check that `run` uses. So there is no second list of what needs root, or a failover.

## Shrinking

A race does not happen every time, so a smaller plan counts if any of its tries fails, and the result's rate is measured apart, in further runs. Candidates
go likeliest first: the fault just before the violation is nearly always the cause. That takes 2 or 3 runs where halving would take more.

On etcd without fsync, on a busy machine, the third seed failed after 60 s. `shrink` took it from 2 faults, 15 s and 20,000 accounts to 1 fault, 4 s and 20 accounts in 7
runs, and that plan failed in 3 of 3 more.

## What failed

- The first campaign had a run in which every member's disk gave I/O errors after a `power-loss`. The likely cause is that the file system outlived its
  mount, and the new mount of the same loop device got it back, still shut down. The fault now waits for the device to be released.
- Of the first 32 seeds on etcd, two were inconclusive because a fault never came. Each second the launcher asked Java for every member's
  descendants, which reads the whole process table. With 1,100 processes on a busy host its loop stood still for up to 6 s, and the run closed
  first. It now reads `/proc/PID/task/*/children`, and a campaign leaves the last 5 s free. Holding the close until every fault has come would be
  exact, but gives the launcher a say in the audit; it was not built.
- MongoDB's `failover` told a secondary to stand. With one member down and load running, it was always behind the primary, which refused its vote for 30 s.
  The primary now steps down, which stops writes until a secondary has caught up.
- Five runs on six cores gave a MongoDB set a fifth of a core, and 5 of 8 seeds committed too little for a pass. While a member is slow, every harness node
  takes over the reading of it, which makes that worse. The default of one run for four cores stays.
  In all, overload left nine MongoDB seeds short of load, and one with no commit for a minute. With 3.5 cores a run, none of 43 was short.

## Campaigns and shrinking on etcd and MongoDB

On 4 cores of a busy machine, at 200 transfers a second and 15 s a seed, `campaign --until-failure` found the loss in two tries of two for each setting: etcd with `unsafe-no-fsync`
at the second seed, after 83 and 99 s, and MongoDB with `write_concern = "1"` at the first, after 51 and 52 s.

The larger samples below were taken with moves at fixed times, and no holds.

etcd 3.4.23 and MongoDB 8.3.7, from their example plans with 5,000 accounts, 300 and 200 transfers a second, and 15 or 20 s for each seed.
They ran on 6 or 7 cores of a busy machine, mostly with fewer than two cores for a run, so a quiet machine should be quicker.

With only the unsafe setting, `campaign --until-failure` found the loss in 10 of 10 tries, each with seeds of its own:

| setting | time to find: median (range) | `shrink --repeats 3` | its result fails |
|---|---|---|---|
| etcd, `unsafe-no-fsync` | 73 s (22 to 163) | 1 fault, 4 s and 50 accounts, in 270 s and 232 s for two runs | 3 of 3 times, both |
| MongoDB, `write_concern = "1"` | 56 s (40 to 208) | 1 fault, 4 s and 50 accounts, in 501 s for one run | 1 of 3 times |

In two of MongoDB's tries only a heartbeat was lost, and no transfer.

With safe settings no seed failed. The [journal](hunting.md) has the causes of the earlier inconclusive runs.

| store | two runs at a time on 7 cores | earlier code, on overloaded cores |
|---|---|---|
| etcd | 24 of 24 passed | 100 of 102 passed |
| MongoDB | 42 of 43 passed; in the other, a member got SIGQUIT from outside the run | 82 of 94 passed |
