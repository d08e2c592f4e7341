# The rate while a third is cut off

## The problem

On 300 one-core machines at `"max"`, a third of the harness and the lead auditor were cut off for 30 s. In 0.6.0 the rate fell from 1,790,000 to 129,000 a second. A later build fell to 500,000, and 70 s of load took 130 s.
Both reports blamed the readers of single rows, and gave 26 to 28 s as the time unread. Two thirds of the rate would be the limit.

## The causes

They were worked out from the code, and then held against the CPU samples and logs of the later run.

| seen | cause |
|---|---|
| During the cut some auditors were fully busy, and others under 40%. | A lost auditor's area and its history both went to the next one in the same ring. The node after a row of four lost ones got five areas and up to four histories, and the pace follows the slowest reader. |
| The grant rose by a tenth in each 2 s, for a minute after the cut. | That was its only way up. It also started from whatever the load had been in the last 2 s, which is next to nothing if workers have just waited for a reader. |
| The times unread were 26,500 and 28,500 ms, which are counts of heartbeats. | No copy had gone unread for so long. A reader that came back took the whole cut for a backlog, although its successor had read it. It withdrew that time, so the load had to make it up, and it read the backlog again. Each node that was cut off had also taken over all eight areas that it backs. |
| The verified position stood still. | With a third of the nodes away, one log group in four has no quorum, and there were ten. Nothing can be called verified without all of them. This costs no load, and was left as it is. |

The code showed one more cost. A fleet's readers never asked for the copy's tokens, since those come from all shards, and so listed every change twice to rule out a failover.

## The changes

- **Areas.** The node with the fewest other areas is ahead, and a busy node waits longer before it takes one over. A node that takes over says so at once, and starts with its predecessor's measure of the rate. A slow node gives up one area at a time, and its own last.
- **Standing back.** A node that has heard neither the store nor another node for 2 s drops its areas, and counts no time. Once it is back, the others tell it what they have read.
- **Positions.** Readers share the spans of positions that have been read back. A gap between two spans is a backlog for whoever reads next.
- **Substitutes.** The lead auditor gives each lost auditor a substitute of its own, first from those that read no history.
- **The gauge.** A turn in which the load waited lowers its estimate by a fifth at most. The rise grows from a tenth to nearly double in five turns, and a cut first takes the last steep rise back.
- **Tokens.** Under a heavy load, a reader whose node has several areas asks for the tokens once for each heartbeat, as readers on one machine do. The first list then always stands, which is the stricter rule. Every row is still listed by a reader and by the audit, and read back as before.

## What each gained

The fleet's simulation does not charge for rows, so it never showed any of this. `CutReadersSimulationTest` runs the real readers and the real controller on 19 simulated cores that pay for each row. Six of the readers are cut off for 20 s, four of them in a row.
Each cell gives the share of the full rate in the two halves of the cut and in the 10 s after it. Each is one run, and the simulation is deterministic.

| build | an area takes 33% of a core | unread | time to make up | an area takes 60%, so two overload a node | unread |
|---|---|---|---|---|---|
| before | 17, 6, 11% | 6.1 s | 21.2 s | 16, 5, 9% | 11.6 s |
| only the gauge | 30, 36, 33% | 6.1 s | 23.9 s | 16, 20, 22% | 13.1 s |
| only the tokens | 28, 5, 9% | 9.0 s | 21.2 s | 16, 6, 13% | 17.2 s |
| only the areas, standing back and positions | 100, 100, 100% | 2.4 s | 0.2 s | 23, 12, 20% | 3.9 s |
| all | 100, 100, 100% | 2.2 s | 0.2 s | 65, 66, 61% | 6.2 s |

The shares of a core leave out the second list. The limit of the last case is 83%. The substitutes are not in this simulation, so their gain has not been measured by itself.

## On 300 machines

Each row is one run, and each ran on other machines. The second set was slower with no fault too, and its build has other changes besides these. So the rows show a shape, and not what these changes gain.
The rates are millions of committed transfers a second, from the report's timeline.

| build | the 10 s before | each 10 s of the cut | each 10 s after it | 70 s of load took | longest unread | the slowest stage |
|---|---|---|---|---|---|---|
| before | 1.69 | 1.27, 1.14, 0.61 | 0.90, 0.73, 0.92 | 130 s | 28.5 s | reads of single rows |
| after | 1.11 | 0.80, 1.13, 0.78 | 1.41, 1.17, 1.19 | 83 s | 7.7 s | history of one copy |

The rate stayed above half in that run. **The aim of 3 s unread was missed.** With no fault at all, the same machines left an area unread for 4.2 s, so a reader whose core is full can miss that aim by itself.
The successor also needed 15 s to catch up on history, and it called one auditor slow again and again after the cut. A history moves only when its auditor is lost, and not when that machine is slow. That is probably the next thing to change.

## What failed, or was not built

- **Scattering each area's backers** over the fleet would spread a row of lost nodes with no further rule. But neighbours in the ring keep their links warm by their beats. On a cold link a successor's first beat is up to 0.7 s late, and all the other backers would take over too.
- **Letting any slow reader yield all its areas** left nodes idle while their neighbours had two or three, also after the cut had healed.
- **Tokens for every reader** was the first version, and the one in both tables. The reference store's tokens include a call to the nodes that order commits. In a run with no fault, their leader was 99% busy, where 0.6.0 had left it at 74% on the same machines, and the rate was a quarter lower. That build had other changes too, so the cause is not proven. The narrower rule has not run on 300 machines.
- **A wrong guess:** that 28 s unread meant that no reader had been left for some area. The round figures gave it away.
- **A move still costs a catch-up** of a second or two of changes, during which workers may wait. When all nodes are overloaded, moves only add to that, which is the 6.2 s in the last row. A successor that starts at the newest commit, while its predecessor finishes, would end that. It was not built.

## What it costs

Each area's record is about 30 bytes longer. Signs to the readers of last resort go every 0.3 s, and not every 0.5 s. Under a heavy load, readers that share a node make one call to each shard of their copy for each heartbeat.
