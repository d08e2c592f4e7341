# A shard that got its first chunk was left out of the history

- **Found by** a model that ran the script for [a replaced shard](mongodb-shard-replaced.md) again, on starved cores. It showed in one run of four.
- **How it showed.** A sound cluster failed as `missing-leg`: no write on the new shard was in the history.
- **Cause,** from the code, as that run's folder was not kept. MongoDB picks a move's `validAfter` before it commits the move. A map that is read in between covers some later versions with the old owner. That is harmless for reads, since the chunk stands still. But `HoldersFeed` could pass `validAfter` by that map, and then looked only for moves above its own version.
- **Fix.** The feed remembers which shards it opened, and holds them against the holders at its version before it gives anything. If they differ, it opens again from there.
- **Test.** `HoldersFeedTest`, which fails without that comparison. On real servers, a fail point held the config server's first three updates of `config.chunks` for 1.5 s each. One run then failed as `stray-write` before the fix, and one passed after it.
