# How a fleet scales, and where it stops

All runs were on separate virtual machines with one core and 4 GB, whose network goes through tunnels that use that same core.
Round trips are 2 to 4 ms, and processors differ by up to a factor of two. Each figure is one run of 30 or 40 s, warm-up included.

## The questions

The fewest machines that hold 60,000 transfers a second, how the top rate grows to 100, and one run on 1,000.

## Holding 60,000 a second

| machines | committed a second | aborted attempts |
|---|---|---|
| 24 | 60,180 | 49% |
| 12 | 57,030 | 55% |
| 10 | 58,542 | 47% |
| 8 | 55,833 | 48% |

The guess was that 24 would be tight. No node process used more than half of its core, except the commit leader (24 CPU seconds in about 45).
These runs came before rounds were made fewer and larger, which cut the cost of the same plan on one machine from 7.9 cores to between 4.6 and 5.9.

## The top rate

At skew 0.6, with the counts of nodes that the plan chooses by itself:

| machines | worker nodes | verified a second | aborted attempts |
|---|---|---|---|
| 14 | 6 | 82,037 | 24% |
| 24 | 7 | 223,930 | not noted |
| 50 | 20 | 169,178 | 38% |
| 100 | 40 | 172,065 | 34% |

It does not grow past 24. The first guess was the plan: the extra machines all became workers, while the store stayed at two shards, because shards are sized by
accounts and not by rate. A second set of runs (45 s each, other machines, later code) tested that, and the guess was wrong:

| machines | shards, auditors, worker nodes | verified a second | busiest commit node, CPU seconds |
|---|---|---|---|
| 12 | 2, 3, 6 | 108,729 | |
| 24 | 2, 3, 7 | 144,678 | 25.9 |
| 50 | 2, 3, 20 | 145,878 | |
| 50 | 6, 8, 8 | 175,671 | |
| 100 | 2, 3, 40 | 178,277 | 25.9 |
| 100 | 12, 16, 12 | 128,538 | 26.0 |

Six times the shards left storage nodes and auditors at 15 CPU seconds and gained nothing. The one figure that stays put is the commit leader's, so that is the ceiling:
between 130,000 and 225,000 a second, by the luck of its processor. Its process gets about half of the core. The rest most likely goes to the tunnel, through
which it takes in every attempt and sends every commit to two peers and eight storage nodes; that share was not measured. On one machine, with each commit
node pinned to one CPU and no tunnel, the same plan verified 574,000 a second.

## The design that lifts it

Not built. In order of cost:

1. Feed one storage node from the leader in place of eight, and let the tree do the rest. It costs the primaries one more hop, and so more conflicts.
2. Let gateways check conflicts for a range of keys each, so that refused attempts, a third to a half of all, never reach the leader.
3. Give the leader only the job of handing out ranges of versions, and write the rows to several Raft groups. Storage nodes then merge the groups' logs by version.
   The harness needs no change: it already assumes only that versions are ordered.

## Sizing for 1,000

The first sizing gave 320 storage nodes. A window is one piece of work for each partition of each copy, so the lead auditor would have had about 5,000 messages
a second on one core. Shards now hold 5 million accounts, and a store of more than 24 partitions gets windows and rounds half as often.
A rehearsal on 100 machines with all 160 storage nodes of that layout (and 20 million accounts) named a lost update in 1.2 s with a third of the harness cut off.

## The largest run

1,000 machines could not be had: one request was refused, and of a later request for 500, 449 started. They ran 469 nodes with 200,000,000 accounts.

The first clean run passed at 54,138 a second, and never quite reached the rate: 58,600 after warm-up. The slowest worker node's median wait was 450 ms. With 128
receipt slots for each of 400 streams that allows 113,000 attempts a second, of which 55% committed, so the ring was the limit. With 256 slots the second run held
60,400 after warm-up, with 34% aborted in place of 45%. Other changes to the code and a longer run separate the two, so the credit to the ring is likely and not proven.

Both runs lost their first 15 to 25 s to the warm-up of one-core JVMs, and the second paused for 56 ms when a heartbeat took over 2.5 s. Making up that shortfall was
not tried: the pacer keeps at most 2 s of credit, so that a stall is not followed by a flood.
