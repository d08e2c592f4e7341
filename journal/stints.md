# A worker goes on in its old stream

## The problem

Each stream that ended left its ring of slots in the store, and [a closure](bugs/streams-leave-remains.md) on three log nodes and the lead auditor. At the full load a worker node has 200 streams with 256 slots each.
So each time it was killed or cut off, every copy of the store gained 51,200 rows, which every scan of the slots then read. The closures were the smaller part.

## Options

All but the last were only reasoned about.

| option | verdict |
|---|---|
| Pack the closures, or fold old ones into one total | It leaves the slots. A loss is counted from each stream's slots and its own totals, so folding would also turn counts into bounds. |
| Delete a retired stream's slots | A late request from the first lap of a ring expects an empty slot, and would commit. Every adapter and every check of the slots would have to tell this deletion from a store's fault. |
| A new stream takes over the ring, with its epoch in the receipt | The audit finds a receipt's stream from its key in dozens of places, and to it the handover would look like a deletion. |
| Bring a retired stream back | Simple in the log. But the join takes any receipt of a retired stream for a violation, and the loss search takes all of it for due. Each race would be a false alarm. |
| Go on at a far higher offset, with the word of two nodes | The third node may hold unrecorded intents, which a second closer can settle while the new writer uses their numbers. |
| **Go on at the very offset where the stream ended, and never retire it meanwhile** | Chosen. To the audit, the searches and `history`, it is one stream that was idle for a while. |

## The design

A *stint* is the part of a stream that one writer writes. Seals, closures, excuses and handed-in replies carry its number, and those of an earlier stint are passed over.
A late request needs nothing new: its slot holds its fence or a later sequence number, as within one stint.

A sealed stream *rests* on a node when all of this holds:

| condition | why |
|---|---|
| All three nodes were seen closed at one length. | No node then has bytes where the next writer puts others. So copies are still prefixes, and no consensus on truncation is needed. |
| The replies are handed in, and none disputes a settlement. | The closure has nothing more to tell, and the next stint's can replace it. |
| Every transfer is verified. | The fences have been read back, so the slots are no longer evidence. |
| A node that heard the writer, or a line of nodes from it, has run since. | Disks alone may all have gone back to before a later stint. |

A stream that its writer ended needs no agreement, since nothing can lie beyond the end record.

Agreement needs all three nodes, but it is reached at leisure. The first design asked for it when the worker restarted. A worker often returns together with a log node, each miss would have opened one more stream, and so the growth would only have been slower.
Now the worker takes another stream at once, and finds the first one ready the next time. A fresh one is opened only if no two nodes offer one.

The worker reads the ring first. If the store lacks the stream's last commits, or has a slot beyond its end, something has gone back, and the stream is left alone. The read also tells the worker what each slot has reached, so that it does not write over a later loss.
Two nodes then grant the stint, in two rounds like a seal. Its opening carries the outcomes of the intents that were open, and the writer logs those first.

A stream that does not come to rest still has to leave the listings. A node calls it *spent* after a minute in which the worker wrote another, and it retires once two nodes have done so. No node both grants and spends, so a retired stream never has a writer.

## What the simulation found, and what was foreseen

- Sequence numbers of unrecorded intents are now used again. The join could have seen such an intent as aborted, on a worker or on a disk that was later wiped, and would have accused the new commit. It now forgets intents that a whole page lacks, and a worker tells only of recorded ones. This was found by reading, and then met in seed 1658.
- A paused worker can wake with a reply that disputes a stream which already rests. It therefore takes no stream of which it still had replies when it asked for offers. Checking that when the offers came was not enough: one node's grant would have replaced the disputed closure on all three.
- A node used to write a sealed writer's records to its disk and then ignore them. Readers of segments would have joined them with the next stint's, so they are now dropped first.
- A node that had missed a stint answered "closed" for a sequence number beyond its own end.
- An older bug: a node that restarted with a torn tail, and found the segment full, began a new one. At the next restart the torn frame counted as damage, and the disk as lost. It needed the longer schedules to show, in 5 of 2,400.
- Three failures were the observer's own, which had to learn that a disk's stream can be cut back.

## An hour

The full load ran for an hour under the faults of a night, five times as often, and passed. [The manual](../docs/performance.md#an-hour-under-faults) has the method and the figures.
That build lacked three later changes: a worker's look at its own replies before it asks for offers, the rule for lost disks below, and the launcher's dropping of its histograms.

Worker nodes were killed or cut off 60 times. By the old rule that makes up to 12,400 streams. The run ended with 1,400, and none had retired: one node's workers had two each, and the other's five.
So three faults did leave new streams, though older ones should have rested. The likely cause is that one log node was away and another had only just restarted, and so offered nothing. `FurtherStreamsTest` shows that case; the run's logs do not say.
The guess that the number of streams would have a bound was therefore wrong, and it grows about twenty times more slowly. A worker [now waits](bugs/memory-grew-under-faults.md) for the restarted node.

An eight-minute trial on four cores, shared with a build, had its folder on the disk. It was short of load, with 21.5 of the 23.7 million transfers that it needed, as workers waited for the log. So the hour ran in memory.

The log's disk was expected to be level by minute 25, as the manual said. It filled at 1.05 MB a second, and so until minute 50. The bound was left as it is, since it is how far back a loss can be traced.
The launcher's heap gained 2.3 MB in the second half, mostly a latency histogram for each fault and each stretch of the run. It now keeps only their figures, which no long run has measured yet.

## What stays

A stream is not used again if its replies are lost, if all three nodes restart together, or if a node loses its disk or is away for over a minute as it closes. It then leaves what every stream used to leave.

The first version let a wiped node agree. But its old disk may alone have held unrecorded intents, and may come back from a backup after the next stint has begun. The node then drops its copy, but `history` would still have met those bytes. Such a node now spends the stream.
What is left of this is a whole volume that goes back unseen and later forward again.
