# Each shard's own rows, and one tally for equal histories

**The problem.** A transfer on the reference store cost about 27 µs of CPU. Its 40 cache misses, 100 hash steps and 1,100 bytes need about 1 µs.
1,500,000 a second on 32 cores allows 21 µs with no core idle, and about 14 with room for waits.

A profile of all nodes on 32 cores, after the first two changes below, is flat. Storage nodes take 39%, auditors 26%, workers 15%, and log and commit nodes 11% each.
Sockets and waking threads are a quarter of it all, collection 8% and compilers 5%. The largest single method, which draws rows into the cache, is 4%.

Each figure is one run of `benchmark.toml` for 20 s on 32 cores, in thousands of verified transfers a second. All passed. Like runs differ by 3% on the quiet host, and by far more on the crowded one.

| change | rate | busy cores | kept |
|---|---|---|---|
| **crowded host:** none | 399 | | |
| each shard gets only its own rows | 533 | auditors 5.7 | yes |
| and equal histories are tallied once | 557 | auditors 4.5 | yes |
| and four shards, with half as much again allowed in flight | 575; aborts 18% to 22% | | no |
| **quiet host:** the first two changes | 741; 767 | 19.5; 19.3 | |
| and reads come back packed and with no keys, and rows are drawn into the cache with no branch | 756 | 19.2 | the reads |
| that, with loops optimised sooner and less | 760 | 18.9 | no |
| with loops optimised sooner, and rounds of half the size | 773 | 20.6 | no |
| with twice as much allowed in flight, and 512 workers | 782 | 21.0 | no |
| with loops optimised sooner, six worker nodes and four shards | 785 | 22.8 | no |
| **a third host,** with what was kept: two log groups | 768 | 19.6 | no |
| twice as much in flight, and the run's folder in memory, only to see whether the disk is the limit | 794 | 22.2 | no |

With what was kept, single runs of 30 s verified 611,958 a second at skew 0.6, while the host was crowded, and 518,324 at 0.9, where 62% of the attempts abort.
Six cores verified 194,507, and 181,645 with young heaps of 256 MB. So the aims of 1,500,000, 1,000,000 and 300,000 are all missed, and no gain in rate on one machine is shown.
Neither the disk nor the log is the limit on 32 cores. The busiest threads are the primaries' tables, at 68%, and the sequencer, at 64%; that they set the rate is a guess.

The host grew quieter after the first row, so the second's gain is overstated. Its purpose is a fleet, where every primary used to carry the whole log.

**Own rows.** The leader encodes a section for each shard, and every relay cuts sections out without decoding them. Bugs that strike a copy need whole commits.
A flag from the leader would have tied it to each bug's state, so such a node just asks for every section. The price is that the leader sends each of them the whole log while the bug needs it.

**One tally.** One auditor reads a piece on every copy, and compares all bytes. At low rates copies stay with different auditors, so that no one of them has all first answers. So do they in a fleet, whose deputy would get all four.

**Wrong guesses.**

- That more in flight would raise the rate. Every variant levels off near 900,000 a second with the same 20 ms at the store and the same aborts, and no thread is full.
- That mispredicted branches kept cache misses from overlapping. The tables' threads took 5.5 cores before and 5.4 after. Commit d8e3a132 has it.
- That compiling loops sooner would help six cores. With four runs side by side, like runs gave 58,000 and 116,000: the readers fell behind, and the load was lowered for them.

**Not built.** Raw blocks of history are about three times the bytes of packed pages, and bytes are what a fleet pays for. One read of history for readers and audit would save the readers' listing, which is at most a twentieth of the profile.
Uneven log nodes were not looked into.
