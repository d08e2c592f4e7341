# Two large oplog entries stopped the audit of a shard

**Found by** a model tester of shards. Another application committed two transactions of 26 MB at once, and the run ended inconclusive.

**Cause.** Each question began with the last entry that had been read, to prove that it is still there. A reply ends at 16 MB, so if the next entry did not fit beside it, every reply held only the old one.

**Fix.** If a reply has nothing new, the question follows its cursor to the second entry. The server also leaves out what a transaction writes to other collections, which an auditor used to hold in memory whole.
That alone would have mended the case, but not two large stray rows in the run's own collection.

**Tests.** `ShardOplogIT.readsPastEntriesOfWhichNoTwoFitIntoOneReply` and `takesOnlyTheRunsRowsFromALargeTransaction`.

**Cost.** A member works out a projection for each entry that it gives.
