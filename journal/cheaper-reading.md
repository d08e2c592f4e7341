# Cheaper reading

**The problem.** On six cores the readers piled up and the audit held the load back. On 32, a transfer cost 28 µs against a floor near 1, and no thread was full.
In the profile, splitting and tallying receipts was 18% of an auditor, and listing history about 20% of a storage node. Network threads were 13 to 19% of every role, and collection 5 to 10%.

Thousands of verified transfers a second, for 30 s of `benchmark.toml`. Each figure is one run, and like runs differ by 10%. The host grew quieter during the first rows, which flatters them.

| change | 32 cores | 6 cores | kept |
|---|---|---|---|
| none | 655 | 134, on another machine | |
| a slow reader gets grace on sharded stores too | | 153 | yes |
| and receipts are split and hashed by words, with a quicker power in the draw | 748 | | yes |
| and history is listed by blocks into reused columns, and decoded with one copy | 810 | 172 | yes |
| that, with twice the slots and attempts in flight | 862; aborts 22% to 32% | | no |
| the same with young heaps of 768 MB | 831 | | no |
| the same in flight, on four worker nodes in place of eight | 899 | | four nodes, with the old number in flight |
| young heaps of 32 MB and the serial collector, to stay in cache | 732 | | no |
| the optimising compiler for auditors | | 214 | from 4 million transfers |
| for all nodes | | 214; 307 in the last second | from 8 million |
| that, with one shard and two worker nodes | | 231 | no: plans name the second shard |

In turn with 0.3.0, what was kept [doubles the rate on six cores](figures-before-0.4.0.md#top-speed). On 32 it saves 12% of the harness's CPU, and the gain in rate is within the noise.

**A wrong guess.** I doubled every node's limit. Six cores, with busy neighbours, then gave 121 to 176. The limit now grows only for a node that may carry over 200,000 a second.

**Not built.** One read of history for readers and audit; sending a shard only its rows, whose decoding is about a tenth of a storage node; tallying equal bytes once; pre-images on MongoDB.
MongoDB verified 1,546 a second beside a bare client's 3,013, in one run on 12 cores.

## Real stores

The built-in plan at `"max"` on 32 cores, 0.3.0 and d04c7d1b in turn; verified a second. All passed. Galera's loss of a tenth is not traced.

| store | 0.3.0 | d04c7d1b |
|---|---|---|
| PostgreSQL | 8,701; 9,332; 9,501 | 9,233; 9,128; 9,274 |
| etcd | 3,415; 4,034; 3,905 | 3,770; 3,996; 3,982 |
| Galera | 2,498; 2,704; 2,670 | 2,464; 2,309; 2,410 |
