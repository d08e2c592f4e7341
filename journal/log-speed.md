# What a log node spends its time on

**Aim.** 1.3 million intents a second through one group, at well under a microsecond of CPU for each record on each node, and
140,000 a second on one core. An intent and its outcome are two records.

**Method.** `LogBenchmark`, among the harness's test classes: three log node processes with real sockets and fsyncs, 400 streams
on 6 worker nodes, a checked tally every 200 ms, 20 s measured after 10 s of warm-up. CPU is the whole process's. The 32-core
machine was shared with other work (load averages of 17 to 67), and each figure is one run, so only large differences mean much.

**The guess was that decoding would dominate. It does not.** Decoding and indexing alone, on one thread over 400 streams, take 40
to 60 ns a record when a message brings a stream 16 records or more, and 50 to 120 ns when it brings 4. The first version of the
whole node took 343 and 439 ns a record in two runs at 1.4 million intents a second, and 2,527 ns at 140,000. The cost follows the
messages and the fsyncs, not the records.

So the lever is the least time between two messages from one worker node to one log node:

| gap | intents/s | cores for each node | ns a record | wait, median / 99% |
|---|---|---|---|---|
| none | 140,000 | 0.84 | 3,000 | 2.2 / 6.9 ms |
| 2 ms | 140,000 | 0.71 | 2,527 | 3.5 / 10.4 ms |
| **5 ms** | 140,000 | 0.42 | 1,508 | 4.1 / 9.5 ms |
| 10 ms | 140,000 | 0.26 | 946 | 6.4 / 11.8 ms |
| 2 ms | 1,400,000 | 0.96 | 343 | 4.2 / 15.4 ms |
| **5 ms** | 1,400,000 | 0.73 | 261 | 6.9 / 21.2 ms |
| 10 ms | 1,400,000 | 0.68 | 242 | 8.6 / 17.7 ms |

Waiting for the log adds no conflicts, because balances are read afterwards. It does hold back outcomes, which cannot be worked
out again if the worker dies. At the top rate 10 ms saves little over 5, so 5 it is.

With all three nodes confined to one and the same core, and a gap of 2 ms, the group still held 140,000 a second (0.31 cores each,
waits of 3.5 / 19 ms): a busy node makes its own batches larger.

In a whole run at `rate = "max"` and skew 0.6, on the same crowded machine, 476,000 intents a second cost one log node 0.35
cores. Of that, 0.19 was its loop, 0.05 the network and 0.06 the compiler. The log was not the bottleneck.

**Not tried.** Several messages in flight to one node would shorten the wait on a long path, and would need a queue for each slow
node. A thread for the disk would let tallies pass an fsync, but the keeper needs only two answers of three.

## One group alone, read by sequence number

`LogBenchmark`, among the harness's test classes, drives one group alone: three processes with real sockets and disks, 400 streams,
and half of the transfers aborted. It ends by asking what a store would have lost by going back to a tenth of the run. Each row is
one run, on a 32-core machine that was busy with other work (load averages of about 20, and of 17 to over 100), with the segments just written
and so probably in the page cache.

| intents a second | run | cores for each node | reading outcomes, 5 times a second | lost transfers, counted exactly | segments |
|---|---|---|---|---|---|
| 1,500,000 | 1 minute | 0.82 | 14 ms | 43.8 million in 1.1 s | 1.1 GiB |
| 120,000, as at the full load | 12 minutes | 0.45 | 10 ms | 38.8 million in 1.9 s | 2.0 MB a second, so 3 GiB reach back 26 minutes |
