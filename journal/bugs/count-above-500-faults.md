# A campaign counted only 500 faults of a run

**Found** by a model tester of the operator's tools: `results.jsonl` had 500 of 852, and `shrink` left out the early chained fault that had done the harm.

**Cause.** Both took the report's list of faults for all of them.

**Fix.** The count comes from the kinds, which have them all. Where the list is full, `shrink` keeps each chained fault that is not in it.

**Test.** `ReporterTest.aCampaignCountsTheFaultsThatAReportHasNoRoomFor` and `PlansTest.aChainedFaultStaysThoughLaterOnesPushedItOutOfTheReport`.
