# A misplaced commit's own write was given as the right balance

**Found by** a model tester of the operator's tools. A replay said "Account 120 should have 98. It has 98 on follower", where release 0.1.0 had said 103. New runs did the same, for repeated commits too.

**Cause.** The exhibit has only that transfer's writes. What is right at its version depends on the transfers that belong there.

**Fix.** The entry gives no right balance where it would only repeat that write.

**Left.** So these entries lack the right balance, also in a replay of 0.1.0's evidence, whose file has it. That replay also has no accounts for a lost commit.

**Tests.** `ReplayTest.aMisplacedCommitsOwnWriteIsNotCalledTheRightBalance`; `aMisplacedCommitsEntryGivesTheRightBalances` shows what is left.
