# The path of a row through the harness

## The problem

0.5.0 verified about 726,000 transfers a second on 32 cores, and the aim was twice that. At 60,000 a second its harness needed 2.8 cores, and the aim was two.
The harness took 12 µs for a transfer. Its roofline is 3.1 µs: the bytes that it must send and allocate, its wake-ups and its cache misses, each at a measured unit cost.

Every JVM was profiled with async-profiler, on 32 AMD EPYC cores at top speed and on two cores at 60,000 a second. No function had more than a twentieth of the CPU. The same work was repeated in many places instead:

- Each receipt was parsed twelve times: twice by the reader of each of four copies, three times by the audit, and once by the worker that overwrote it. The audit also parsed the receipt that it replaced.
- Each reader copied every listed row twice, once to cut a stretch out of its pages and once to read the rows back.
- A snapshot's balances were parsed twice on each of four copies, although the copies gave the same bytes.
- Each attempt became two objects on each of three log nodes and on its worker, and many of them lived for seconds.

## What each role takes

Microseconds of CPU for each committed transfer, in the last 40% of a run of `examples/benchmark.toml` on 32 cores.

| role | roofline | 0.5.0, at 815,000 a second | now, at 1,170,000 |
|---|---|---|---|
| workers | 0.8 | 3.6 | 2.7 |
| the intent log | 0.6 | 2.1 | 1.7 |
| auditors | 1.7 | 6.3 | 3.7 |

The last column is one run of 25 s, on ce4ce743 with more in flight. It comes before the changes to the log's cursors, to the hash of a balance and to the slices of listings. Part of its gain is fixed costs that are spread over more transfers.

## What each change gained by itself

Nanoseconds for one transfer, or for one row of a snapshot, in a loop over 25,600 of them. Each figure is the quickest pass on one thread of a busy Xeon, with the nodes' options of the JVM.

| step | 0.5.0 | now | what changed | how often it runs |
|---|---|---|---|---|
| reading a receipt | 54 | 27 | One mask finds all three spaces, so no number waits for the one before it. | |
| writing a receipt | 73 | 30 | Eight digits are made in one word. | each attempt |
| the tally of history | 203 | 141 | A receipt is hashed as text, sixteen bytes to a multiplication, and a balance as its number. Weights are reduced once, at the end. | once at top speed, and up to eight times at 60,000 a second |
| the tally of slots | 228 | 173 | The same reading and hashing. | once at top speed |
| a snapshot's row | 34 | 13 | One parse serves the tally and the packing. A copy that gives the same bytes as another is only compared. | 4,000,000 rows a second |
| a reader's sum of receipts | 102 | 18 | A receipt has only one text, so the sum needs no number. | each copy |
| the last receipt of each stream | 55 | 6 | Only the last of a run is parsed. | each copy |
| the rows to read back | 36 | 5 | A table of places replaces a set of keys, and rows are copied in runs. | each copy |
| cutting a stretch out of a page | 54 | 12 | It is copied in runs, and under a heavy load a step with no heartbeat is summed at once and not kept. | each copy |
| decoding an attempt in the log | 81 | 75 | Open intents are numbers in a ring. | four times for each attempt |

The other changes show only in whole runs. Like runs differ by a tenth, and each figure is one run.

| change | gain |
|---|---|
| 24,000 attempts in flight on each node, in four rounds, with larger rings of slots | from 800,000 to 1,240,000 committed a second, once the store was quicker. Of the attempts, 73% commit, against 81% |
| a cursor of the log keeps its open intents and latest commits as arrays | the collector had been 14% of a log node, with two pauses of 21 ms a second. The gain was not timed apart |
| one network thread, on which the workers run too | from 1.76 to 1.65 cores at 60,000 a second |
| two worker nodes for 60,000 a second, in place of up to six | from 2.77 to 2.26 cores on 0.5.0, against four nodes |
| the readers' listings travel in slices of 4 heartbeats, not 16 | the newest slice had been 12.6 of the 20 KB in each of the leader's updates |
| four shards on a large machine | the primaries went from 70% to 55% busy. The rate is within the noise |

No check reads less than it did. Both listings of history remain, and every byte of every copy's answer is tallied or compared.

## At 60,000 a second

Three runs each, side by side on one machine of 32 AMD EPYC cores, with cores given out by `taskset`.

| plan | cores | result |
|---|---|---|
| `examples/full.toml` | 4 for everything | All three **pass**, and verify 51,000 to 52,000 a second over the five minutes. The last two minutes run at 60,000, on 3.2 to 3.3 cores. |
| the five faults of `examples/night.toml`, brought into five minutes | 2 for the harness, 4 for the store | **Missed.** All three verify every transfer, but only 41,000 to 43,000 a second, and end inconclusive for too little load. The last two minutes run at 61,000 to 63,000, and the harness then takes 1.77 cores. |

The host was crowded during those six runs. Both plans lose their load at the start: the first minute runs at about a third of the rate.
The likely cause is that eight JVMs compile on the same two cores, which took 40 to 50 CPU-seconds in the first two minutes of like runs. A whole night would spread that loss, but none was run.
Code that a restarted node need not compile again would gain more here than any further work on rows.
On a quiet host, a later build [passed both plans](../docs/performance.md#at-60000-transfers-a-second) three times out of three. There 0.5.0 passed on four cores too, so the host explains much of the difference.

The waits were measured with eight cores for each run, at skew 0.6. These are the slowest 1% in milliseconds, as the median and range of three runs, which all passed.

| | 0.5.0 | now |
|---|---|---|
| 60 s with no fault | 60 (48 to 70) | **28** (27 to 35) |
| 70 s in which six nodes are paused or killed in turn, for 3 s each | 114 (95 to 120) | **66** (60 to 79) |
| the worse of a killed worker and a killed lead auditor | 30 (30 to 42) | 27 (25 to 29) |
| the worse of a paused worker and a paused log node | 53 (31 to 60) | 44 (40 to 59) |
| a paused storage node of the primary | 35 (30 to 35) | 25 (19 to 25) |
| the paused commit leader | 585 (557 to 614) | 581 (548 to 602) |

## What gave nothing

Steady thousands a second in runs of 25 s, beside 1,080 and 1,157 with no such change.

| trial | result |
|---|---|
| young heaps of 1 GB | 841 |
| survivors promoted after one collection | 1,098 |
| the JVM's usual inlining, with three compilers | 1,062 |
| six worker nodes, each with one thread | 990 |
| chains in a large bank | 940, on a crowded host; 76% of the attempts commit, against 74% |
| log segments filled with zeros first, so that a sync changes no size | a bare sync fell from 0.5 to 0.2 ms, which is little beside a round of 50. It would write every byte twice, and was not built |
| a reciprocal in place of a division in the draw | 45 ns before and after. It was kept for processors that divide slowly |

Outcomes could wait for the next round's intents, which would halve the log's messages. That was not built: a reply would then be on one disk only for 40 ms in place of 5.

## Wrong guesses

- That rows would have to be binary, and buffers reused. Decimal text is what real stores hold, and once it is read a word at a time, parsing is about a twentieth of an auditor. Not parsing at all gained more than parsing faster.
- That the log's objects cost most as they were made. Removing them gained 7% in decoding. They cost as they survived.
- That 24,000 in flight could go in rounds of 8,192. Only two such rounds fit, so a third of the limit went unused.
- The first hash of long texts used the caller's state as a factor. A test that flips each bit found collisions for a small state, so both factors now take a mixed secret.

## What stands in the way

At 1,160,000 a second, a sixth of each role is Netty and the kernel's sockets, and up to a quarter is code that runs once a message and has not been optimised yet. Beats and facts take 0.8 cores at any rate.
What is left for each row is spread over a hundred functions, none above 5% of its role. The largest are the log's decoding, which four nodes repeat, and the decoding of history, which readers and audit each do for every copy.
