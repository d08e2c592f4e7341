# A campaign's seed passed with under a tenth of its load

**Found by** a model that read the manual.

**How it showed.** A seed with ingredients needed only 5 transfers a second. At a planned 500 a second, one passed at 33.

**Cause.** Ingredients such as ten hot accounts slow any store, so the draw lowered `min_load` until that could not matter.

**Fix.** If the plan sets a rate, the draw also sets `pass.min_transfers` to a tenth of that rate times the duration. A slow seed goes on for up to `max_pause` until it has them, and is otherwise inconclusive.

Three other ways were weighed. Keeping `min_load` at a tenth makes a sound, slow seed inconclusive however long it runs, since a longer load needs more in step. Lowering the seed's rate takes away the contention that finds bugs. A share of the best rate seen would fail a store that a planned fault slows. A plan with no rate, or with `"max"`, names no load of which a share could be taken, so it keeps its floor in transfers a second.

**Test.** `IngredientDrawTest.aSeedNeedsATenthOfTheTransfersThatThePlanNames`, and `ProverTest.anIngredientThatNeverWorkedAndTooFewTransfersEachBarAPass`.

**Cost.** Slow seeds last longer. At a rate far beyond what ten accounts can carry they are inconclusive, as a plain run of that plan would be.
