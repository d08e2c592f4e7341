# A loss on MongoDB was named seconds too late

**Found by** `MongoHistoryIT` on a loaded machine, once: the finding named a commit 4 s after the first that the restore had taken. Pausing all three members for 4 s around the backup repeated it, 2 times of 2.

**Cause.** The members stand still while a backup is copied. If that outlasts the workers' patience, the first commits after it get no reply, and are settled as committed.
A read of MongoDB does not say when a row was written, so those settlements have no position. The finding named the first lost transfer that had one, as not proven first.

**Fix.** If a lost transfer was settled with no position, its place is taken from the ledger check, or from the history of a copy that did not go back. Of two equal counts, the one that begins with the earlier such transfer stays.
If neither knows the place, [no commit is named](../only-a-known-start.md).

**Still open.** If the audit has not read those commits before the restore, as under `audit_delay`, there are only bounds.

Tried: whoever settles a transfer as committed with no position first asks a member's history for the receipts, and logs the position. All six seeds then named the commit.
The first two tries named none, since the settler does not know from which position to ask, and its guess had been collected. The third tried each position in turn.
It was not kept. On MongoDB each worker node would open a change stream, with a read of old rows for every commit in it, just after a failover and while its slots are taken. That may lengthen the outages that a run measures, and it was not measured.
A prompt audit reads such a commit sooner than a worker gives up on its reply.

**Test.** `SettledLossSimulationTest`, whose case with a delayed audit is expected to fail.
