# Outages on shards are given too long

- **Found by** the promise check, on starved cores. One cause is mended. The figures have not been checked against an independent client since.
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
