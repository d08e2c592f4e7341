# A borrower's skipped commit can be overwritten before it is looked for

**Found** in the project's own manual. **Narrowed, and still open.**

A follower with borrowed history skips a commit, and then applies later ones to the same slot and accounts before the audit looks, as when it catches up in a burst.

**Why the follower cannot tell.** A pipeline copies values, so its rows depend only on the last write to each. Once all three rows are written again they are the store's, and it has no history.
No content of a receipt changes that. The only evidence that a workload can leave is a row that is not yet written again, so the slots must outnumber the transfers that the follower applies between two looks.

**What was done.** Beside such a follower the rings are as long as 1,000 s of the plan's rate, up to 262,144 slots in all, rounded down to a power of two each. They used to last 1 to 8 s at high rates.
Load pauses after three minutes with nothing verified, so up to about 500 transfers a second, at two attempts each, no slot is used again before its look. `RunSpecTest` shows that.

**What is left.** At higher rates a burst of more than 131,072 to 262,144 attempts can still hide a skip, and the rings stay short if some copy's history is derived from reads.
More slots would all be read by one node at the close. A pause until the follower has been looked at would starve a sound run whose follower lags. Neither was built.

**Test.** `BorrowedHistoryTest.aSkippedCommitIsFoundThoughItsSlotIsUsedAgainBeforeTheLook` has a ring of 8, and is expected to fail.
