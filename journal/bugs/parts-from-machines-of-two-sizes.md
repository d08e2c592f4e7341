# `collect` refused the parts of one plan from machines of two sizes

**Found** by a model tester of the operator's tools. The refused night held a violation.

**Cause.** A campaign's identity came from the plan with its defaults filled in, and some counts of nodes follow the machine's cores.

**Fix.** Those counts are left out of the identity.

**Test.** `CampaignPartsTest.partsMayDifferInTheCountsOfNodesThatFollowTheirCores`.
