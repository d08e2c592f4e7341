# Two large oplog entries stopped the audit of a shard

**Found by** a model tester of shards. Another application committed two transactions of 26 MB at once, and the run ended inconclusive.

**Cause.** Each question began with the last entry that had been read, to prove that it is still there. A reply ends at 16 MB, so if the next entry did not fit beside it, every reply held only the old one.

**Fix.** If a reply has nothing new, the question follows its cursor to the second entry. Of a large transaction's earlier entries the server leaves out what they write to other collections, which an auditor used to hold in memory whole.
Doing so in every question doubled the server's time for the commonest one, from 280 to 580 µs, so it is done only for single entries.

**Tests.** `ShardOplogIT.readsPastEntriesOfWhichNoTwoFitIntoOneReply` and `takesOnlyTheRunsRowsFromALargeTransaction`.

**Cost.** A member works out a projection for each entry that is asked for alone, in about 60 µs.
