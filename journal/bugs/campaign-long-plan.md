# `campaign` ran nothing on a plan of eight hours

**Found by** a model tester of the operator's tools. The plan that `campaign` drew for a seed was 577 KB, and `run` refused it as over 256 KB.

**Fix.** The limit is 16 MB, which is over a week of drawn faults. The search for the line of a mistake parsed every start of the file, which would now take hours, so it bisects.

**Test.** `PlansTest.theDrawnPlanOfANightReadsBackFromItsFile`.
