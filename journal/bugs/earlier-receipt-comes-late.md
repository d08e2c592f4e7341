# An earlier run's receipt came late, and the store was blamed

**Found** by a model tester of the followers. An unordered follower's `receipt` table was emptied between two runs, and its queue then delivered five of the first run's receipts again.
The second run failed with a `missing-commit` on the primary.

**Cause.** Only slots that the opening had seen made an epoch an earlier run's. The receipt was listed as the follower's write, and with the same seed it matched its intent, so it was believed against the members.

**Fix.** A receipt that is as drawn, of a stream that neither the store's history nor the log has, is an earlier run's (`StorePast`). Excusing every epoch outside the run's range was rejected:
half of all earlier runs lie inside it, and junk rows would pass.

**Another seed.** A model tester of the fixes showed that such a receipt is not as drawn if the earlier run had another seed, and the follower got an `invented-commit`. On an unordered follower it now needs only
a worker's form, and a slot that fits it in some ring. A new auditor has not read every stream's commits, so the store's slots of that stream must be empty too.
The cost: a made-up receipt of that form, in a stream that never was, passes there if it moves no money.

**Wrong copy.** On an ordered or atomic follower such a receipt is out of order, and so is wrong, but it was believed against the members. The judge now knows which copies are followers.
A receipt with no record, which only followers have and most members were seen to lack, is the follower's `invented-commit`.

**Tests.** `InventionsTest`, `PlacementRuleTest.aReceiptWithNoRecordThatOnlyAFollowerHasBlamesNoMember`. `InventionsTest.aWellFormedReceiptOfAStreamThatNeverWasIsFound` is expected to fail.
