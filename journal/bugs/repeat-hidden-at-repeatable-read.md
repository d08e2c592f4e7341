# At repeatable read, a ledger that paid a racing retry twice passed

**Found by** a model tester of own ledgers, on MySQL and MariaDB.

**Cause.** A repeat is rolled back unless its original has committed. That was looked up in the same stale snapshot that had misled the ledger, so we undid every double payment.

**Fix.** The receipt is also read with a shared lock, which sees the latest commit. It has `SKIP LOCKED`: a repeat that has overtaken its original would otherwise deadlock with it.
PostgreSQL was only read for this. There the second update of the same accounts fails for any client at that level.

**Test.** `LedgersOnServers.aRepeatAtRepeatableReadSeesItsOriginalOnceThatHasCommitted`.
