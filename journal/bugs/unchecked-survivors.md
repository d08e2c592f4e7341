# A torn loss was called exact if its balances went unchecked

Recorded in the project's own known issues. A restore can keep receipts without their legs. The check for that was skipped if the bank did not fit the leader's heap,
if over 1,000,000 transfers were lost, or if the log or the member stayed silent. The loss was then exact, and a later commit was proven first.

**Cause.** Only a failed check left a record, so a check that was never made looked like one that had passed.

**Fix.** The search's extent now says whose balances were weighed. Until those of every member that went back are, the figures are lower bounds, the commit is not proven first, and `good_through` is 0.
That alone would have made every large loss inexact. So the balances are summed as they are scanned, and the lost transfers are read from the log a page at a time.

**Cost.** After a loss of millions, the run ends later, by the time it takes to read them.

**Tests.** `UnweighedLossTest`, `UndoneTransfersTest`, `FirstCommitSimulationTest.aLossWhoseSurvivingBalancesCannotBeReadIsNeitherExactNorProvenFirst`.
