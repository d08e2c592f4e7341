# Five commits in 15 s passed at the highest rate

**Found by** a model that read the verdict's code, and shown by a model tester.

**Cause.** `min_load` is a share of the planned rate, and `"max"` plans none, so one transfer was enough.

**Fix.** `"max"` counts as 10 a second there. Two other rules were weighed and not built. A share of the best rate seen would fail a store that a planned fault slows. A rate for each worker would fail a slow store with many workers.

**Test.** `ProverTest.aTrickleIsTooLittleLoadAtTheHighestRateToo`.

**Cost.** A store that commits under 8 transfers a second needs a lower `min_load`.
