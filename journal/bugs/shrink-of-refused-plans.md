# `shrink` said "not reproduced" of plans that it never ran

**Found by** a model tester of the operator's tools, on a run with 3,500 recurrences of faults, whose plan [was too large](campaign-long-plan.md).

**Cause.** The exit status of each try was dropped, a missing report counted as "does not fail", and the log was deleted. Any refusal went that way, such as a prefix that was still held.

**Fix.** A try that is refused ends `shrink` with status 2 and the refusal. A smaller plan that is not valid is skipped before it is run, and said to be.

**Test.** `HuntIT.aCampaignFindsABugAndShrinkDropsTheFaultsThatItDoesNotNeed`.
