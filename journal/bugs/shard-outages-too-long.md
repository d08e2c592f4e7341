# Outages on shards are given too long

- **Found by** the promise check, on starved cores. Two causes are mended.
- **Measured** once, on two shards of three members and four busy cores. An independent client began a transaction on three random rows every 80 ms, each on a thread of its own.

| killed | the client's longest gap | the report |
|---|---|---|
| both shards' primaries | 4.6 s | 5.4 s |
| one shard's primary | 2.2 s | 5.0 s |
| the only router | 5.1 s | 6.5 s |

- **One cause,** from the code. A worker node had eight threads for its reads. Those that wait for the shard that is down take them all, for 3 s each, so few transfers are tried on the others.
- **Tried.** With 32 threads, the one run was on cores so overloaded that the client itself saw dozens of gaps, and it showed nothing. The change was not kept: it would reach every adapter that uses `BlockingStore`, unmeasured. While one shard is down, any client's gaps also depend on how often it tries.
- **Fix.** Reads get as many threads as commits, and at least 40, which is more than the 32 single tries that a worker keeps open.
- **Measured** on two shards and four overloaded cores. Six kills of a shard's primary gave outages of 1.8 to 4.0 s after the fix, and four gave 2.6 to 3.8 s before it. Kills of both routers gave 4.4 to 4.6 s after, and 3.3 to 3.8 s before. No independent client ran beside them, so this shows no gain.
- **Test.** `BlockingStoreTest.readsOfAShardThatIsDownHoldUpNoOthers`.

## Against an independent client, after that fix

`tools/outages` now has a client for shards. It uses the adapter's driver and timeouts, and begins a transaction on three random rows every 100 ms. It shared four cores with two shards and a run of 20 transfers a second. The table has each fault's longest gap, in seconds.

| run | killed | the client | the report | a client that writes ten rows |
|---|---|---|---|---|
| 1 | both routers | 2.9 | 3.0 | |
| 1 | both routers | 4.5 | 4.0 | |
| 2 | both routers | 4.6 | 4.4 | |
| 2 | both routers | 3.5 | 5.0 | |
| 1 | one shard's primary | 1.3 | 2.7 | |
| 2 | one shard's primary | 1.4 | 2.0 | |
| 3 | one shard's primary | 1.6 | 2.0 | 3.4 |
| 3 | one shard's primary | 0.9 | 1.4 | 3.5 |
| 3 | one shard's primary | 2.1 | 3.9 | 2.4 |
| 3 | one shard's primary | 1.5 | 3.2 | 3.7 |

Run 3 had three clients in one process, which overloaded the cores, and it was stopped during its closing audit.

- **After a shard's kill** the report was longer all six times, by 0.4 to 1.8 s. Only transfers whose rows all lie on the other shard can commit then, which is about one in eight, so a gap's length depends on the rate of tries. The client of ten rows nearly always needs both shards, and so shows for how long the shard was out.
- **A likely cause.** `Trickle` halves its pace once eight tries are open, and tries on the dead shard stay open for 3 s. A worker node then makes 19 tries in those seconds, where the client makes 30. `TrickleTest` shows that, and is expected to fail. Full pace needs about 50 open tries, with a slot and a thread for each, and has not been tried.
- **Chance remains** at any pace. Two clients with the same rate would also differ, as their lucky transfers come at other moments. A figure that is exact to half a second would have to be kept for each shard.
- **After the routers' restart** the report agreed three times, and was 1.5 s longer once. The cause is not known. Each process's driver looks for its routers at its own moments, which may explain part of it.

## At full pace

On a store with shards, `Trickle` now keeps its pace with up to 56 tries open, and reads have 64 threads. `TrickleTest` passes. One run on two shards, with one worker node, gave these gaps in seconds.

| killed | the client | the report |
|---|---|---|
| both routers | 3.8, 3.7, 3.9, 2.7 | 4.0, 3.8, 4.0, 2.7 |
| one shard's primary, longest gap | 2.4, 2.8, 1.0, 1.4 | 1.3, 3.6, 1.2, 1.4 |

The report is no longer always the longer one. What is left goes both ways, and is the luck of which transfers avoid the shard that is down. Neither figure can exceed the time for which that shard was out.
