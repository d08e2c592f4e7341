# The path of a row in the store

## The problem

Release 0.5.0 verified about 750,000 transfers a second on 32 cores, and the aim was twice that. A transfer cost 24 µs of CPU, of which the storage nodes took 9.3 and the commit nodes 2.6.
The load is a closed loop: the rate is the attempts in flight, times the share that commits, divided by the length of a round. So the store had to take less time for each row, and also keep any one of its threads from being a queue.

A profile of 0.5.0 showed where the time went. A storage node decoded, filtered and encoded every change again for each listing, and each transfer is listed twice on four copies. A listing of one heartbeat passed over all accounts and receipts. One thread of the commit leader checked, copied, split and encoded every write.

## The design

- **History is kept as it is sent.** Each table has a log of its own, in blocks of 2,048 changes. A block is encoded once when it is full, and a listing copies whole blocks into its reply. A read of the past takes a single earlier value out of the encoded block. History takes 75 bytes a transfer, against 105.
- **One codec, with no branch that depends on a row.** Numbers go in groups of 16 with their widths in one word, and digits take four bits. It adds to columns that its caller reuses.
- **Rows have numbers.** A key's row is found as an integer, so the loop that draws rows into the cache is short, and the processor waits for many at once. Receipts lie together in their page's text, not in an array each.
- **One thread for each storage node.** The table runs on the network's thread. Scans, sums and checkpoints take turns a page at a time, and the sockets are read between two pages.
- **The sequencer only checks conflicts.** Up to four helper threads decode each large batch and look at its values. The sequencer notes where each accepted value lies, and the helpers gather, split and encode the entries. They reach Raft in their order. The record of recent writes is half the size, and has no branches.
- **A client decodes equal pages once.** Every copy is still asked, and every byte compared.

No check, fsync or quorum changed.

## What each change gained

The first three steps were timed on five cores of a busy machine, with one shard and one run each. There the harness's CPU time for a transfer is the yardstick, because the machine's speed varied by a third.

| step | storage nodes ÷ harness, in CPU time |
|---|---|
| 0.5.0 | 0.60 |
| the codec | 0.59 |
| one thread for each storage node | 0.50 |
| history as encoded blocks | 0.41 |

The third run was disturbed by a dip in its rate, which flatters it. So the last two steps together are surer than either.

The others ran on 32 AMD EPYC cores for 25 s, once each, with the harness's own gains of the time. The rate is that of the last third of the load. The host had other tenants, so the last column gives the seconds that the machine's cores waited for it.

| build and settings | in flight | a second | commit | busiest threads | waited |
|---|---|---|---|---|---|
| all of the above, and equal pages decoded once | 48,000 | 798,000 | 82% | sequencer and primaries 53% | 19 |
| more in flight | 98,000 | 1,004,000 | 74% | sequencer 70%, primaries 67% | 14 |
| that, with no preallocated Raft files | 98,000 | 1,135,000 | 73% | 78%, 72% | 9 |
| that instead with auditors and replicas at a lower priority | 98,000 | 1,240,000 | 74% | 81%, 73% | 2 |
| instead two Raft entries in flight | 98,000 | 1,234,000 | 72% | 72%, 67% | 0 |
| instead two shards for three | 98,000 | 1,181,000 | 73% | 76%, 85% | 1 |
| the split sequencer, numbered rows, four shards, six worker nodes, two log groups | 147,000 | 1,317,000 | 67% | 39%, 58% | 17 |
| one log group, the compiler's usual thresholds, and those lower priorities | 168,000 | 1,369,000 | 66% | 40%, 51% | 43 |

In the first six rows the rate follows the waiting for the host more closely than any setting. So preallocation, priorities and two entries are not shown to gain anything, and were not kept.
The split halved the sequencer's time for a commit, from 0.6 to 0.3 µs. In the run with the usual thresholds, the network threads took 10 to 35% less than in the row before. That run differed in other ways too, but a large machine has cores to spare for compiling, and now has those thresholds.
Decoding on the helpers, eight entries in flight and rounds of 5,000 were reasoned from these runs, and not timed by themselves.

## The result, and each role beside its roofline

`examples/benchmark.toml` ran for its 60 s, three times on each build in turn, on a quiet host. All six runs passed. The gain includes that of the harness.

| | 0.5.0 | `b8695631` |
|---|---|---|
| verified a second | 743,000, 868,000, 869,000 | 1,454,000, 1,530,000, 1,494,000 |
| committed a second in the last third | 899,000 to 964,000 | 1,705,000 to 1,753,000 |
| the slowest 1% of waits | 55 to 77 ms | 66 to 71 ms |

That is 1.72 times as many, so **the aim of twice was missed.** The new build takes about 20 s to reach its rate.

The next table gives the median µs of CPU for each committed transfer, in the last third of those runs. The roofline counts the socket bytes, wake-ups, allocation and cache misses of 0.5.0, at unit costs that were measured on that machine.

| role | roofline | 0.5.0 | now |
|---|---|---|---|
| storage nodes, four copies | 2.1 | 8.0 | 4.3 |
| commit nodes | 0.8 | 2.2 | 1.7 |
| auditors | 1.7 | 5.1 | 2.6 |
| workers | 0.8 | 2.8 | 2.4 |
| log nodes | 0.6 | 1.7 | 1.3 |
| all | 6.0 | 19.9 | 12.2 |

No thread is over 60% busy, and 21 of the 32 cores are in use.

## Wrong guesses

- **The codec by itself gained nothing.** Its loops were expected to take 1 ns a number, and take about 5. It pays only because blocks are now encoded once.
- **A fetched row costs 40 to 70 ns, not 25.** A bare loop of random loads takes 8 ns each on that machine, and 15 through two levels of arrays. In a running node every table is cold, as 33 processes share one cache.
- **The disk is not what makes Raft slow.** A sync of 256 KB takes 0.3 to 0.6 ms on the idle machine, yet a follower needs 6 ms for an append, and an entry 13 to 23 ms to commit. The time passes in Ratis's threads and their wake-ups, and in syncs that six nodes share. It was not split further.

## What stands in the way

A transfer conflicts with whatever commits between its read and its turn. More in flight therefore buys less and less: 82% commit with 48,000 in flight, and 66% with 168,000. Only a shorter round lifts that, and over half of a round is the commit call.
An entry passes through about thirteen threads on its way from the sequencer to its reply. Each wake-up waited 0.2 to 0.3 ms for a core on average, although a third of the cores were idle.

## The relative style

The first idea was to keep all balances in the replicated state of the commit nodes, which makes their snapshots as large as the bank. It is not needed. A worker reads before it writes in every style, so a transaction carries the balance that it expects.
If the account has not changed since that read, the expected balance is the true one. If it has changed, the leader wrote it lately, and remembers what it wrote. In the rare case that it does not, it refuses.
So an election loses nothing that matters. At 60,000 a second and skew 1.2 on 2,000,000 accounts, 95% of attempts commit, against 6% in the conditional style. The style needs one commit group, since with several the leader never sees the values.
