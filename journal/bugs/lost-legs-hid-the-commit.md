# No commit was named if a lost transfer's legs had survived

- **Found by** `PostgresGapIT.aResetWalIsNamedAndCountedAsTheOldWalHasIt`, which failed once in the whole suite.
- **What happened.** The WAL was reset after a checkpoint under load. The finding had the right bound, but named no commit.
- **Cause.** The checkpoint had written a page of accounts after the first lost transfer, and not that transfer's receipt. So the balances did not follow from the surviving receipts. The search for the reason only took accounts back through kept transfers, found no explanation, and gave up the commit that the slots had shown.
- **Fix.** `TornLegs` also takes accounts forward through the lost transfers. If that explains them all, the first lost transfer is named, though not as proven first. If it explains some, the others are taken back as before.
- **Test.** `TornLegsTest`, and `CopyStateRuleTest.soIsTheFirstLostOneIfOnlyLostLegsSurvived`. The test of the whole run is unchanged. It then passed 25 times in 25 beside other load, and so did one run on PostgreSQL in which this tear was staged.
- **What is left.** No commit is named if the transfers around the loss were never read, since their order is then not known.
