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

TABLE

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
| 24,000 attempts in flight on each node, in rounds of 8,192, with 512 slots in a ring | from 800,000 to 1,240,000 committed a second, once the store was quicker. Of the attempts, 73% commit, against 81% |
| a cursor of the log keeps its open intents and latest commits as arrays | the collector had been 14% of a log node, with two pauses of 21 ms a second. The gain was not timed apart |
| one network thread, on which the workers run too | from 1.76 to 1.65 cores at 60,000 a second |
| two worker nodes for 60,000 a second, in place of up to six | from 2.77 to 2.26 cores on 0.5.0, against four nodes |
| the readers' listings travel in slices of 4 heartbeats, not 16 | the newest slice had been 12.6 of the 20 KB in each of the leader's updates |
| four shards on a large machine | the primaries went from 70% to 55% busy. The rate is within the noise |

No check reads less than it did. Both listings of history remain, and every byte of every copy's answer is tallied or compared.

RESULTS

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
- The first hash of long texts used the caller's state as a factor. A test that flips each bit found collisions for a small state, so both factors now take a mixed secret.

## What stands in the way

At 1,160,000 a second, a sixth of each role is Netty and the kernel's sockets, and up to a quarter is code that runs once a message and has not been optimised yet. Beats and facts take 0.8 cores at any rate.
What is left for each row is spread over a hundred functions, none above 5% of its role. The largest are the log's decoding, which four nodes repeat, and the decoding of history, which readers and audit each do for every copy.
