# Drawing faults for a campaign, and shrinking a failure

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
