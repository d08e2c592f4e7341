# A halted member's skipped commit was a stray write

**Found by** a model tester of MySQL upkeep.

**How it showed.** A member skipped a commit while it was rebuilt, and halted. It had a `stray-write` with no commit.

**Cause.** Its balances were held only against its own slots. Later transfers had written the right balances, which the slots no longer explained.

**Fix.** Its slots are held against the order of the log's committed transfers, from the replies or the first member's history. One that it lacks before one that it has is a `missing-commit`. It is named if the skipped transfers touch every wrong account, and is an upper bound otherwise.

**Test.** `RebuiltMemberSimulationTest`, `RemainsRuleTest`.

**Cost.** None that shows.

## Still open: a stretch of commits

The tester's own case, run again on real MySQL, failed in 3 of 3. The member skips over a hundred commits, and goes on for seconds or for good. It gets `wrong-amount` or `damaged-row`, with true bounds and no commit, and at times a second entry for a later commit that met its outdated rows. In the simulation a later skipped commit is named, with bounds that leave out the first.

**Tried.** The look that finds [what a restored follower has lost](restored-borrower-bounded-late.md) was made for members with a gap too. That gave one `missing-commit` in 3 of 3, but still no commit, and bounds from 0: at 100 transfers a second, later ones take every slot within five seconds. It could also hide a commit that the fix above names. It was undone.

**Not tried.** MySQL's own set of GTIDs shows the hole exactly, and the adapter could tell of it.
