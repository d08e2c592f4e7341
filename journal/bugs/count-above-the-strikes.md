# `count` was 6 for five strikes

**Found by** a model tester of the verdicts.

**Cause.** With no history, one copy showed a strike by itself and another in a step with later commits. Those were two places, and each counted.

**Fix.** Only the strikes on one copy add up.

**Test.** `RelationTest.aStrikeThatCopiesPlaceApartCountsOnce`. **Cost.** None.
