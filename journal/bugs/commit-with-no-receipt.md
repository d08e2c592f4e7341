# A commit with no receipt was a stray write and a lost transfer

**Found by** a model tester of the audit, with a store that left one receipt out. The report said `stray-write`, and counted the transfer as lost though its money had moved.

**Cause.** A step gets the log's records by its receipts, and this one had none. The count of losses goes by the slots alone.

**Fix.** Where a step has both legs of the first transfer that the slots lack, `SlotEffects` makes the two one `missing-leg`, with no loss.

**Test.** `SlotEffectsTest.aCommitWithNoReceiptLacksALegAndIsNotLost`.
