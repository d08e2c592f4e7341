# An earlier run's receipt came late, and the store was blamed

**Found** by a model tester of the followers. An unordered follower's `receipt` table was emptied between two runs, and its queue then delivered five of the first run's receipts again.
The second run failed with a `missing-commit` on the primary.

**Cause.** Only slots that the opening had seen made an epoch an earlier run's. The receipt was listed as the follower's write, and with the same seed it matched its intent, so it was believed against the members.

**Fix.** A receipt that is as drawn, of a stream that neither the store's history nor the log has, is an earlier run's (`StorePast`). Excusing every epoch outside the run's range was rejected:
half of all earlier runs lie inside it, and junk rows would pass.

**Left.** If the earlier run had another seed, its receipt is not as drawn, and the follower gets an `invented-commit`; a model tester of the fixes showed that.
On an ordered or atomic follower such a receipt is out of order, and so is wrong. But the members are still the ones blamed; `PlacementRuleTest.aReceiptWithNoRecordThatOnlyAFollowerHasBlamesNoMember` is expected to fail.

**Test.** `InventionsTest.aReceiptOfAStreamThatNeitherTheStoreNorTheLogHasIsAnEarlierRuns`.
