# A misplaced commit's own write was given as the right balance

**Found by** a model tester of the operator's tools. A replay said "Account 120 should have 98. It has 98 on follower", where release 0.1.0 had said 103. New runs did the same, for repeated commits too.

**Cause.** The exhibit has only that transfer's writes. What is right at its version depends on the transfers that belong there.

**Fix.** The entry gives no right balance where it would only repeat that write.

`replay` adds the transfers and balances that the run had reported and today's judge does not work out, so 0.1.0's evidence still opens whole.

**Left.** A new run's entry lacks the right balance.

**Tests.** `ReplayTest.aMisplacedCommitsOwnWriteIsNotCalledTheRightBalance` and `whatOnlyTheOldReleaseWorkedOutIsStillTold`; `aMisplacedCommitsEntryGivesTheRightBalances` shows what is left.
