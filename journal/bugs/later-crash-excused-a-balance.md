# A crash ten seconds later excused a wrong balance

Found by a model tester of the core. With `audit_delay`, a replica gave wrong balances, crashed much later and lost nothing. The run passed.

**Cause.** The suspicion arises only when the audit has read that history. It then asked the copy whether it was still in the same life.

**Fix.** Each change says through which heartbeat its copy is known to have lived. If that is two beyond the read, the copy is not asked.

**Test.** `ReadAuditTest.noLaterCrashExcusesABalanceAfterWhichTheCopyLivedOn`.

**Cost.** None.
