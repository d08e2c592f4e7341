# A deposed leader's hold paused the load after a promotion

**Found by** a model tester of the fixes, soon after [standbys began to keep WAL](postgresql-gap-after-promotion.md). A sound run ended as `history-budget`.

**Cause.** The budget counted each of the run's slots with no confirmed position, meaning one that is being made. That also matched the hold of an earlier leader, which stands still until its session ends.

**Fix.** Only logical slots count. Such a hold still keeps up to two minutes of WAL.

**Test.** `UpkeepTest.anEarlierLeadersHoldIsNoPartOfTheBudget`.
