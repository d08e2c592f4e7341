# The path of a row through the reference store

## The problem

Release 0.5.0 verified about 750,000 transfers a second on 32 cores, and the aim was twice that. A transfer cost 24 µs of CPU, of which the storage nodes took 9.3 and the commit nodes 2.6.
The load is a closed loop: the rate is the attempts in flight, times the share that commits, divided by the length of a round. So the store had to take less time for each row, and also keep any one of its threads from being a queue.

A profile of 0.5.0 showed where the time went. A storage node decoded, filtered and encoded every change again for each listing, and each transfer is listed twice on four copies. A listing of one heartbeat passed over all accounts and receipts. One thread of the commit leader checked, copied, split and encoded every write.

## The design

- **History is kept as it is sent.** Each table has a log of its own, in blocks of 2,048 changes. A block is encoded once when it is full, and a listing copies whole blocks into its reply. A read of the past takes a single earlier value out of the encoded block. History takes 75 bytes a transfer, against 105.
- **One codec, with no branch that depends on a row.** Numbers go in groups of 16 with their widths in one word, and digits take four bits. It adds to columns that its caller reuses.
- **Rows have numbers.** A key's row is found as an integer, so the loop that draws rows into the cache is short, and the processor waits for many at once. Receipts lie together in their page's text, not in an array each.
- **One thread for each storage node.** The table runs on the network's thread. Scans, sums and checkpoints take turns a page at a time, and the sockets are read between two pages.
- **The sequencer only checks conflicts.** The thread that receives a batch decodes it and looks at its values. The sequencer notes where each accepted value lies, and up to three other threads gather, split and encode the entries. They reach Raft in their order. The record of recent writes is half the size, and has no branches.
- **A client decodes equal pages once.** Every copy is still asked, and every byte compared.

No check, fsync or quorum changed.

## The relative style

The first idea was to keep all balances in the replicated state of the commit nodes, which makes their snapshots as large as the bank. It is not needed. A worker reads before it writes in every style, so a transaction carries the balance that it expects.
If the account has not changed since that read, the expected balance is the true one. If it has changed, the leader wrote it lately, and remembers what it wrote. In the rare case that it does not, it refuses.
So an election loses nothing that matters. At 60,000 a second and skew 1.2 on 2,000,000 accounts, 95% of attempts commit, against 6% in the conditional style. The style needs one commit group, since with several the leader never sees the values.
