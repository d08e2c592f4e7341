# `collect` on a full disk called a failed night inconclusive

**Found** by a model tester of the operator's tools.

**Cause.** An error in writing ended the command before it had judged.

**Fix.** A violation in any part gives the status 1 all the same.

**Test.** `CampaignPartsTest.aViolationIsAFailThoughItsRunCannotBeCopied`.
