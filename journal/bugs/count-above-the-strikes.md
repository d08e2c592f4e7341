# `count` was 6 for five strikes

**Found by** a model tester of the verdicts.

**Cause.** With no history, one copy showed a strike by itself and another in a step with later commits. Those were two places, and each counted.

**Fix.** Only strikes of different transfers on one copy add up. Counting by copy alone was tried first and failed, as `PeerSteps` repeats each sighting on every copy.

**Test.** `RelationTest.aStrikeThatCopiesPlaceApartCountsOnce`. **Cost.** None.
