# A borrower's skipped commit can be overwritten before it is looked for

**Found** in the project's own manual. **Open.**

A follower with borrowed history skips a commit, and then applies later ones to the same slot and accounts before the audit looks. Its rows are then the store's, and it has no history.

**Considered, not tried.** Keeping a slot unused until every borrower has been looked at would close it. But a follower may lag by minutes, so the load would stop after one ring,
or the slots would grow without a bound.

**Test.** `BorrowedHistoryTest.aSkippedCommitIsFoundThoughItsSlotIsUsedAgainBeforeTheLook`, expected to fail.
