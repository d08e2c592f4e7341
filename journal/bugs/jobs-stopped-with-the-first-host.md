# A fleet's jobs stopped for good with its first host

**Found by** a model tester of the operator's tools.

**How it showed.** The first host died and rejoined. An upkeep job that would have made money never ran again, and the run passed.

**Cause.** Jobs were started only with the claim, which a run makes once.

**Fix.** The first host starts them whenever it joins. A pass also needs its word that it repeated them until the load ended, so a host that stays away leaves the run inconclusive.

**Test.** `IngredientRunnerTest`, for the word. The tester's fleet showed the rejoining; no test in CI does.

**Cost.** A run with jobs closes only after one more poll of its launcher. No job runs while that host is away.
