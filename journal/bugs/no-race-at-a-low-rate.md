# At a low rate no retry raced its original

**Found by** a model tester of the operations.

**How it showed.** At 5 transfers a second, a ledger that pays a racing retry twice passed.

**Cause.** Only the operations of one round are sent together, and at that rate a round has one. The rivals for a hold were parted in the same way.

**Fix.** A round draws up to three more operations, while the next one is the rival or the immediate repeat of its last.

**Test.** `PaymentSimulationTest.aRepeatRacesItsOriginalThoughEachRoundIsOwedOnlyOneTransfer`.

**Cost.** One more draw for each stream in a round. The pacer pays back what a round took beyond its credit.
