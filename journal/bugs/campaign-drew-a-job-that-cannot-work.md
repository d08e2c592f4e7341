# A campaign drew a job that cannot work beside its shape

**Found by** a model tester of the core, after every ingredient was made to work before a pass.

**How it showed.** A default campaign on a sound MySQL was inconclusive. The reason said that the job had failed with "no member takes writes", though it failed outside the faults too.

**Cause.** MySQL refuses `add-column-in-place` beside `functional-index` and `multi-valued-index`, and MariaDB refuses `rebuild-in-place` beside `hashed-unique-key`. Nothing kept these pairs apart. And of two messages for one ingredient, the facts kept the one that sorts last.

**Fix.** The three shapes name the job in `never_with`. A message now carries the count of failures, and the one with the higher count is kept.

On sharded MongoDB, `hide-index` keeps ranges from moving. Beside it, `build-index` and `move-range`, the job `balancing` failed 39 times of 39. So `hide-index` no longer goes with the jobs that move the bank's ranges, and a campaign no longer draws it with `two-shards`.

**Test.** `IngredientsTest.aJobIsRefusedBesideAShapeUnderWhichItCannotWork` and `ProverTest.anIngredientThatNeverWorkedAndTooFewTransfersEachBarAPass`.

**Cost.** A plan that names such a pair is refused.
