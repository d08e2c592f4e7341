# The second run beside Debezium was refused

**Found by** a model that ran twice on one pipeline to check a fix. A model tester had seen it once. PostgreSQL's schema was said to hold data that Ledgerwatch did not write.

**Cause.** The trial of the pipeline left the word `updated` in a marker. In tables that the user made, a claim takes only numbers for a run's own.

**Fix.** The trial writes numbers.

**Test.** `LogTrialTest.everyRowOfTheTrialHoldsOnlyNumbers`.

**Cost.** None.
