# A chunk map could be a second old

- **Found by** a model that reviewed [the fix for guessed owners](mongodb-chunk-owners-guessed.md).
- **How it showed.** A row that its new shard lacked was read from the copy that the old shard had not yet deleted.
- **Cause.** A cached map was trusted until a row turned up where it was not expected. A missing row turns up nowhere.
- **Fix.** Every read goes by a map that is known to hold at its version. A donor logs each move before it sends a row, so a map is prolonged for as long as its holders' oplogs show no move and no command on the run's database. Otherwise the config servers are asked.
- **Not chosen.** Always asking the config servers would stop the audit while they are down. With the fix, a run went on verifying while its only config server was frozen for 20 s.
- **Tests.** `ShardedStoreTest`, `ChunksTest`, `ShardOplogIT.aShardVouchesForItsRowsOnlyWhileNoChunkOfTheRunMoves`.
- **Cost.** One short oplog query on each shard whenever a read is newer than the map: at most about ten a second for each copy and process.
