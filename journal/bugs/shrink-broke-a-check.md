# `shrink` gave a plan that fails on a sound ledger too

**Found by** a model tester of the operator's tools. A check compared the sum of all funds with a number. `shrink` cut the bank, the check failed for that alone, and the plan was called reproduced.

**Cause.** A smaller bank has another total, and all failed checks are of one kind.

**Fix.** A plan with checks keeps its bank. To compare the names of the failed checks was the first idea, but the check that caught the bug may be the very one that counts on the size.

**Test.** `PlansTest`.
