# The journal listed a payment before the commit that it had waited for

**Found by** a model tester of the operations. A sound ledger kept a shared limit with a unique index, and failed as `broken-limit` with a journal on PostgreSQL.

**Cause.** A commit's id was drawn at its last write to the run's tables. The ledger moved the money first, and then waited at its index for the void of a rival hold. So it committed second, and was listed first.

**Fix.** With a `setup`, each transaction draws its id once more, after the ledger's code and its deferred constraints have run.

**Cost.** One more journal row for each such transaction.

**Test.** `TriggerJournalTest.aPaymentThatWaitsAfterItsLastWrite...`.
