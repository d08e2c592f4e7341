# With every auditor on a slow link, the slots were never read

Found by seeds 9600061 and 9600075 of the simulated slow links, on a store with no old reads. A loss blamed a follower that had kept it, and a lost commit ended as inconclusive.

**Cause.** Such a read takes many round trips, here 8 to 14 s. The wait grew after a late answer, but only to four times the limit for a quick network, which is 6 s.

**Fix.** It grows to four times the limit for the round trips that are measured.

**Open.** With seeds 9600005 and 9600061 the run ends before the count is exact. Its figures are right as lower bounds.

**Test.** `PatienceTest.onASlowNetworkAnAnswerOfManyRoundTripsIsWaitedForNextTime`.
