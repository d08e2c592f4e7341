# Memory grew under faults

**Found by** a model that ran the full load for 50 minutes under a night's faults, five times as often. Each copy's resident memory rose from 585 to 745 MB. **Three causes are ended. Streams that can never be used again stay open.**

## What grows

Two runs were weighed, at 30,000 transfers a second on four busy cores: nine minutes with those faults twelve times as often and 4 s long, and ten minutes with them five times as often.

| what | evidence | now |
|---|---|---|
| Streams, and with each its 256 slots on every copy and its closure on the log's nodes | The first run had 2,128 streams for 400 workers by its third minute, and no more after that. In the second they went from 728 to 1,905, while one storage node's live heap went from 54 to 69 MB. The last 705 came in the minutes in which two log nodes were killed together. | Fewer are opened; see below. |
| A table's spare blocks of history | By reading. It kept each collected block, up to 128 MB, so the heap held the longest stall so far. | `SpareBlocks` drops those that have lain unused for 30 to 60 s. |
| The room of a stream's last block | By reading. Each block handed its buffer on, so a stream kept the size of the largest piece that it had ever caught up with, even at rest. | Room of over four times the need is given up. |
| Outside the heap | A storage node had 17 MB of code, 16 of classes and 13 of buffers. | Unchanged. |

No class of object was seen to grow on a commit node or a worker node. The launcher's heap stayed between 14 and 16 MB.

Resident memory follows the highest live heap so far, times 1.7, because the collector keeps that much free and seldom gives pages back. So it rises for a while even when nothing leaks.

**A wrong lead.** A storage node's heap seemed to gain 2 MB at each sample and then fall back. The collector leaves dead space after three of four full collections, and a histogram counts that as `int[]`. Weigh with `-XX:MarkSweepAlwaysCompactCount=1`.

## Streams that were opened needlessly

A worker goes on in an old stream only if two log nodes offer it. It took the first two answers, waited 20 ms for the third, and otherwise opened a new stream. A node that has just restarted offers nothing until it has heard its peers.

Such a node now says that it is early, and the worker asks again if early nodes could make up the two. If only one node offers a stream, the worker also waits for the third answer.

**Cost.** With one log node away and another just restarted, a worker that needs a stream waits about 4 s, and 6 s at most. A lone offer beside a silent node costs 1 s. A node that has lost its disk is never waited for.

**Tests.** Three cases of `FurtherStreamsTest`, which failed before, `SpareBlocksTest` and `RecordsTest`.

## What stays open

A stream whose worker lost its disk is not used again. Neither is one whose whole log group restarted.

Tried: a stream rests though its replies are not handed in. `FurtherStreamsTest` then passes, and so do 60 schedules of `StintSimulationTest`. But it is wrong. The next stint's closure replaces the one that says that replies are missing.
In a trial, the store acknowledged a commit and dropped it, and the worker's disk came back after the stream had been taken up. The log had no dispute, where it has one today, and no longer listed the stream as awaiting replies. That is a false pass.

A right fix must keep a closure for each such stint, and let a late reply reach it. That saves the slots but not the closures, and changes the log's format and every reader of closures. It was not built.
After a whole group has restarted, only disks know where a stream ended, and they may all have gone back to before a later stint. No safe rule was found for that.

Each such fault of a worker node at the full load costs 51,200 slots, or about 4 MB on each copy.
