# 100,000 workers

`load.workers = 100000` committed nothing on 8 cores. Each worker opened a stream, all at once and with five calls each. The worker node,
the log node and the leader that were looked at each used 73 to 88% of a core with no load, and the run paused as no worker could reach the log.

| option | verdict |
|---|---|
| Open streams a few at a time | Done, 128 at once. It does not lower what an open stream costs: a sign of life, a line in each listing and a page for the leader, several times a second. |
| Let workers take turns with fewer streams | Reasoned only. Each turn is a new stream, whose slots stay in the store for good. |
| Share streams beyond 2,048, or 128 for each worker node | Chosen. A node has at most 8,192 transfers in flight, which 128 streams of 64 slots hold, so more streams could carry no more load. |

The same plan now passes, with 10,199 transfers in 10 s at the default rate, on 32 shared cores.
