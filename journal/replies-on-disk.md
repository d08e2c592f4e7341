# Replies go to the worker's own disk first

## The problem

Kill the log nodes, and 50 ms later the workers and a store that loses its last commits. The workers had been told of those
commits, and the log never heard it. After the restart the slots were empty, the transfers were settled as aborted, and 6 of 8
such runs passed. An intent can be drawn again from the seed. What the store told a client cannot.

## Where to write

| option | verdict |
|---|---|
| Sync each reply | Reasoned only. It would also survive a power loss, but puts a second sync into every round, and still loses the reply that is on its way. A power loss is better noticed than prevented. |
| A mapped ring with a cell for each slot | Reasoned only. No system call, but a full disk becomes a crash of the process, and a torn cell cannot be told from a whole one. |
| Append to a file, on the workers' loop | The first plan. The loop may be in the middle of a round, and a kill in that time loses the newest reply, which is the very one that a store is likeliest to lose. |
| Append to a file, on the thread that gets the reply | Chosen. |

One write takes a whole round, with a CRC. One thread, ext4, 30,000,000 replies for each row, after warm-up, on a busy machine:

| replies in a round | time for each reply | from the reply to the page cache: median | 99th percentile |
|---|---|---|---|
| 350 | 24 ns | 4 µs | 13 µs |
| 4,096 | 14 ns | 38 µs | 107 µs |

At 1,500,000 replies a second that is 2 to 4% of one core, over all worker nodes. Only the outcome and the position are written, in
about two bytes. After 4 MB the file is replaced by what the log does not yet have on two disks; the slowest write, 13 ms, was probably one of those.

## When a file is not the whole truth

A file that lacks a reply must never be handed in as if it were whole. Its replies are evidence all the same.

| case | how it shows |
|---|---|
| the machine lost power | the boot id on the first page differs |
| the folder was put back from a copy | the change time of an empty file differs, as no copy can keep that |
| the file went back in place, or lost its end | each round notes how far its streams have drawn before their intents leave, so the log has intents that the file does not know |
| a page is torn or damaged | its CRC |
| the disk is full | the file is deleted, and written again from memory once there is room |

A flag for "whole" was the first idea. A sequence number does more, as the log can hold it against the stream's end.
One case is left: a file system that is rolled back under a running kernel, to a moment between a stream's last intent and its reply.

## Slots are evidence too

A settlement used to be final once a read showed a receipt. PostgreSQL shows commits that a legal failover then drops, so
now the settler's own fence must be acknowledged, for either outcome. And a worker remembers what has committed in each slot, and
never writes over a slot that lacks it. Without that, the load itself erases the proof of a loss within one turn of the ring.
