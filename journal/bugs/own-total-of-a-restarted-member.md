# The owed total accused a refilled member, and excused a damaged one

**Found** by a model tester of [the fix that made totals owed](own-total-not-owed.md), which had caused both. A sound member that replayed its log got a `wrong-read`. One whose total was short for good after a restart got no finding.

**Cause.** An empty sum counted as wrong though its version lay in the past. And a short sum was held against the tokens of the last right one, which never moved again.

**Fix.** A sum with no marker of the load, at a version that the run has passed, is no answer. A change of tokens excuses one short sum, and a restart on the same history none.

**Test.** `OwnTotalSimulationTest`: `MEMBER_REPLAYS_ITS_LOG` and `ALWAYS_SHORT_AFTER_A_REPLACEMENT`.
