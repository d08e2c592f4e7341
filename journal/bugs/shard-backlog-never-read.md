# The audit never worked off a backlog on sharded MongoDB

**Found** in a run on busy cores, whose close was stopped after minutes. [We staged it](../stopped-closes.md) with a delayed audit and links that were slowed by 50 ms.

**How it showed.** One copy's history stayed at the start of the load, with "the history feed was closed", and the sound run was inconclusive.

**Cause.** A shard's feed took up to 4,096 entries of the oplog, and read the earlier rows of each commit in them before it answered. The shards' merger shows headway only once every shard has answered. A feed that shows none for 10 s is closed as stuck, and the next one began the same backlog again.

**Fix.** `ImageQueue` gives the commits in steps of about half a second, beginning with eight. A replica set's feed uses it too. And the merger is not taken for stuck while any shard moves, since even the first short steps of all shards can take long.

**Test.** `ShardOplogIT.aBacklogIsGivenInShortSteps` and `MergedFeedTest`.

**Cost.** A feed that begins with a full reply waits for its slowest read up to nine times in place of once.
