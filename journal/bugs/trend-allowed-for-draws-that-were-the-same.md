# `trend` missed an outage that had tripled

**Found** by a model tester of the operator's tools. Two campaigns of one seed had outages of 3.5 and 10.7 s, and `trend` called that steady.

**Cause.** It allowed for the chance of different draws, which for one run a night is over 9 s, though both nights had drawn the same faults.

**Fix.** Campaigns of the same seeds are compared as runs are. With different seeds the allowance stays: one or two runs cannot tell a worse store from a harsher draw.

**Test.** `TrendCommandTest.campaignsOfTheSameSeedsGetNoAllowanceForTheirDraws`.

That fix went by the seeds alone, though another plan draws other faults from them. A model that read it again saw that. `theSameSeedsDrawOtherFaultsFromAnotherPlan` shows it.
