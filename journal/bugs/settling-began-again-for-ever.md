# A stream with many unknown outcomes was never settled on a slow store

**Found by** the model that staged [the closes that had been stopped](../stopped-closes.md), on PostgreSQL with every link slowed by 250 ms.

**How it showed.** The close waited for "2 open streams" until it gave up. Each had 16 transfers with no outcome, and the sound run was inconclusive.

**Cause.** `Fencer.settle` made eight tries, and then failed and forgot what they had settled. Where commits are slow, the PostgreSQL adapter commits one transaction of a round trip and refuses the rest, so each try settled about two transfers. The next attempt fenced the same ones again.

**Fix.** Only tries in a row that settle nothing count towards the eight. This holds for every store.

**Test.** `FencerTest.aSlowStoreThatTakesOneFenceAtATimeSettlesThemAll`.

**Cost.** None.

**Wrong guesses.** We first suspected that the worker and the auditor overwrote each other's marker, and then that a round trip of 16 fences timed out.
