# A prepared transaction held the run up after a promotion

Found by a model tester. Another user's prepared transaction was pending over a clean switchover. The run was inconclusive, with errors about
a slot that exists and about a lock timeout.

PostgreSQL finds a slot's starting point only once every transaction that was open has ended. The wrong guess was that there is then no history to read, and
the first fix only named the transaction. The [raw reader](postgresql-gap-after-promotion.md) needs no slot. It now follows prepared transactions, and reads on until
there is one. The slot that is being made holds the WAL meanwhile, and counts against the budget.

Tests: `PromotionTest`; and, for a slot that is lost with no promotion, `UpkeepTest.aPreparedTransactionThatKeepsANeededSlotFromBeingMadeIsNamed`.
