# A subscriber's skipped commit got a second entry

**Found by** `FollowersIT.aPostgresSubscriber`, once, on starved cores.

**How it showed.** Beside the `missing-commit` stood a `missing-leg`, "Its receipt is missing". With the fault at 500 ms in place of 4 s, a real subscriber showed it at the first try.

**Cause.** The skipped commit was the first in its slot, so it was the insert of that row. A subscriber passes over the update of a row that it lacks, so each later transfer of that slot left its legs and no receipt. The judge had a rule for this, but only for steps with no place on the members, and the search had since learned to place them. A slow run is still filling its slots at 4 s.

**Fix.** `SlotEffects` goes by the slot: the same stream and row, made by the skipped commit. The old rule is gone; it took any unplaced missing leg after a skip for an effect.

**Test.** `AbsentSlotTest`.

**Cost.** A second real skip in that very slot is not counted.
