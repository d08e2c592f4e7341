# One skipped commit gave a second entry on a borrower

**Found by** a model tester of the followers. One pipeline fed two followers and skipped a commit. The one with borrowed history also got a `damaged-row`.

**Cause.** Its rows are rolled back by the lender's changes, which assume that commit. Such a row joined the skip only if the skip blamed that follower alone.

**Fix.** `SlotEffects` drops a borrower's wrong rows from its first skipped commit on, whoever else skipped it.

**Test.** `SlotEffectsTest.aSkipOnTwoFollowersIsOneEntryThoughOneOfThemIsRolledBackWrongly`.
