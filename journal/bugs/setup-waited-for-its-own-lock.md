# A setup waited for its own lock

Found by a model tester of the change that confined setups. A MariaDB setup that made a temporary table inside a transaction hung, and then failed.

**Cause.** After each `CREATE` a second session marks the new tables. Making a temporary table commits nothing, so that session waited for the setup's transaction.

**Fix.** Nothing is listed after a temporary table.

**Test.** `LedgersOnServers.aSetupMayMakeATemporaryTableInsideATransaction`. **Cost.** None.
