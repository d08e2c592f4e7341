# Commit groups: one resolver, many logs

## The problem

On one-core machines the rate stopped growing at 50 of them: 353,000 transfers a second there, 378,000 on 100, and 196,000 on 1,000 with a large bank.
The reference store's commit leader was at 98% of its core. [Its profile](fleet-scaling.md#where-the-leaders-core-went) was mostly bytes: each commit came in once and left four times.
So nobody knew how far the harness itself scales.

## Options

| design | verdict |
|---|---|
| Epochs of 40 ms. Each group logs one entry an epoch, versions go by epoch, group and index, and each leader checks conflicts for a share of the keys | Not built. Every leader calls every other in each epoch, a reply waits for all groups, and versions are sparse. Timestamps, shared versions, going back, fills and the counts of strikes all assume one log, and would each need a new rule. |
| Groups by key | Not built: two-phase commit for nearly every transfer. |
| Log whole batches first, and order them afterwards | Not built. A shard would need two feeds, and refused attempts would reach every disk and shard. |
| One resolver that sees only keys and stamps, and grants versions to groups that log the rows | **Built.** |

The check for conflicts was never the cost, so it stays in one place. The resolver takes in about 14 bytes a transfer and sends one, where a lone leader moves about 130.
At 4.5 ns a byte and 0.2 microseconds for three rows of `RecentWrites`, the guess for its roofline was 3,000,000 a second. The runs below put it near 2,000,000.
Versions stay dense and come from one `Resolver`, so no mode and nothing in the harness had to change. The price is two Raft rounds in series.

Only the carrier that asked has the rows. That makes its failures simple: until it has proposed them it can refuse, and its successor can only log the grant as empty.

## The model

`GroupsSimulationTest` plays 3,000 schedules of a model. It does not run the real classes; `OutlineTest`, `CommitGroupsTest` and the selftest do.

| left out | schedules that break, of 3,000, and mostly how |
|---|---|
| a grant is told only once it has committed | about 1,600: lost commits, lost updates, stalls |
| only committed grants are listed as open | about 140: two groups fill the same versions |
| a new resolver refuses older stamps | about 470: lost updates |
| a carrier logs unknown grants as empty | all but two: a stall for good |
| a carrier asks while idle | about 2,100: a stall |
| a carrier settles only what has committed | about 1,100: a stall |
| a client is answered once the rows have committed | about 2,600: lost commits |
| a shard leaves no gap | about 800: shards differ |

## The question for many machines, written before any was started

On 32 cores one group is not the limit: its leader has many cores and no tunnel, and all the cores are busy first. So only separate one-core machines can answer this:

With 200,000,000 accounts at skew 0.6, does the verified rate rise from 50 to 100 to 300 machines, does it reach 1,000,000 a second, and what is full then?
At that rate, is a bug named with a third of the harness down, how long does the loss of a commit leader stall the load, and how soon is a planned rate reached?

100 machines come first, to find what breaks and what groups gain by themselves. 300 are asked only once those have passed.

## What the machines showed

Two visits, of 100 and 300 machines, took 256 core-hours. Each row is one run with 60 s of load, and 200,000,000 accounts unless it says otherwise. A dagger marks a run that verified
all its transfers and was inconclusive for too little load. Machines differ by a factor of two, and which one resolves is luck, so rows differ by more than their changes.

| machines | rate asked | change | verified a second | what was full |
|---|---|---|---|---|
| 100 | max | 20,000,000 accounts, one group | 347,405 | the leader, 97% |
| 100 | max | the same with four groups | 280,679 | nothing: the readers of single rows cut the load |
| 100 | max | 24 auditors | 54,505 | snapshots took over 12 s, and the load was cut for them |
| 100 | 500,000 | 42 auditors | 386,805 | primaries, 77% |
| 300 | 1,200,000 | scans in half the bytes; grants 25 ms apart | 855,023 † | nothing once warm, but load began at 175,000 and took 25 s to rise |
| 300 | max | the same | 497,581 | the readers cut the load |
| 300 | 1,250,000 | load starts at the plan's rate; heaps are touched first; no optimising on leaders; longer gaps between rounds | 899,116 † | a slow primary that fed a block, 94% |
| 300 | max | the same | 821,129 | the readers cut the load; uncut, it reached 1,640,000 |
| 300 | 1,400,000 | `replica-1` feeds the blocks | 911,305 † | the resolver, 92%; that primary 69% |
| 300 | 1,400,000 | stamps are sent once; grants 40 ms apart | **1,226,551** | that primary 88%; the resolver, on the same machine, 68% |
| 50 | max; 250,000 | that build, three groups | 87,112; 72,331 † | snapshots |
| 100 | max; 500,000 | that build | 198,294; 398,143 | the readers cut the load |
| 299 | 1,400,000 | the last build, with ten log groups; one machine had been lost | **1,035,180** | the resolver, 80% |
| 50 | max | the last build, three groups | 60,295 | snapshots |
| 49 | max | the same with 2,000,000 accounts | 222,747 | the readers cut the load |
| 100 | 500,000 | the last build, with four groups; with one | 381,345; 307,261 † | the resolver 47%; the lone leader 96% |

The four changes for the start were not measured apart. A first collection of 0.5 s had unseated the resolver 2 s into the load, and the lead auditor had been at 100% for the first 12 s.
One group carries about 400,000, so a plan now gets several only above that. The last run at `"max"` on 300 never opened, as the lost machine was to hold a storage node, and a run at 60,000 was not reached.

**The wrong guess** was that a faster store would be enough for `"max"`. With a hundred readers, one is always slow for a second, and `ReadPace` then halves the load, often from a dip of the warm-up.
A store that is full at 400,000 hides that. It was left alone: fewer cuts mean fewer rows read back, and that trade was not measured.

## A bug at that rate

A third of the harness goes, and a bug strikes 5 s later, at 1,200,000 a second on 300 machines.

| build | fault | result |
|---|---|---|
| as above, five log groups | kill | `lost-acked-commit` **missed**. The lead kept changing, a candidate ran out of heap, and the run was stopped. |
| no look for a branch while millions are unverified and all copies go on; ten log groups | kill | **Missed** again. |
| only the slots of overdue streams are read before the close | kill | Reported in 4.3 s, named in 17 s, proven first. `torn-across-groups`: 0.5 s and 3.0 s, not proven first. |
| the last build | partition | Reported in 74 s, named in 89 s. 14 auditors ran out of heap, and the run was stopped. Not profiled. |

Thread dumps of the second run had the leader's loop in `Capture.reached`. It read over 400,000 slots from each of four members and parsed them there, heard no auditor meanwhile,
and so made itself every cell's deputy. Whether the change of the second row is needed by itself is not known. Neither has a test of its own: no simulated run has that many slots.
With the partial reading forced on by hand, 64 seeds of `BugSchedule` held.

## What is left

- Towards 2,000,000: the resolver needs a record that fits its caches, and slow primaries need smaller shards. Then the resolver can be split by key.
- `ReadPace` at `"max"`, and the partition above.
- A cold fleet takes 5 to 8 s to reach a million a second, while it compiles.
- One group was not timed against the build before on 32 cores. Its path gained a few bytes for each entry, and nothing for each transfer.

## The protocol

The first group's leader is the *resolver*. The other leaders are *carriers*: clients send them batches in turn, and their groups log the rows.

1. Every 10 to 40 ms, a carrier sends the resolver the keys and stamps of what it has been sent.
2. The resolver *grants* it the next versions for those that pass. It answers once the grant is in its own group's log, and lists that group's grants that are still open.
3. The carrier logs the rows under those versions, and answers its clients when they have committed. With no answer from the resolver, it refuses.
4. It logs an empty entry for any other open grant, such as its predecessor's. So it asks every 100 ms even when idle. Each question settles the grants that its group has committed.
5. A storage node pulls from every group, and applies an entry only right after the one that it follows.

Elections, restarts and trimming are the same in each group. While any group has no leader, the store stalls. A grant that was logged empty leaves its versions unused.
While a switch of the commit nodes is armed, each carrier passes on one whole batch after each answer, and only those can be struck.
