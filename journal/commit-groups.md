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

The check for conflicts was never the cost, so it stays in one place. The resolver takes in about 20 bytes a transfer and sends one, where the old leader moved about 150.
At 4.5 ns a byte and about 0.2 microseconds for three rows of `RecentWrites`, its roofline on such a machine is near 3,000,000 a second.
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
