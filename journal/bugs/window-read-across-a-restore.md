# A window that was read across a restore placed a loss too late

Recorded in the project's own journal, from a rare seed: a later commit was proven first.

**Cause.** Where replies carry no position, the first lost transfer is looked up in the receipts that the leader has read. Some shards of one window had been read before the store went back and the rest after,
so it had only the later of the lost transfers.

**Fix.** Such a window fails the commit check, and then places no loss. The finding has bounds.

**Test.** `ReceiptMemoryTest`.
