# A prepared transaction held the run up after a promotion, and nothing said so

Found by a model tester. Another user's prepared transaction was pending over a clean switchover. The run was inconclusive, with errors about
a slot that exists and about a lock timeout.

PostgreSQL finds a slot's starting point only once every transaction that was open has ended, so there is no history to read until someone ends
it. A pass is not possible. The run now waits, goes on if the transaction ends in time, and otherwise names it.

Test: `UpkeepTest.aPreparedTransactionThatKeepsASlotFromBeingMadeIsNamed`.
