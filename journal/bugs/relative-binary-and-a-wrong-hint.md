# A relative `binary` started at the shell's folder, and a campaign's page blamed an index of another table

**Found** by a model tester who worked as a new user. The plan was valid only from its own folder, and the refusal did not show the path that was tried. The page put two failures of the table `wallets` under `balance-index`.

**Cause.** Only `setup` was resolved against the plan's folder. The page weighed every ingredient, though the draw already knew which can bear on a failure.

**Fix.** `binary` is resolved like `setup`, and the refusal gives the path. The page asks the same rule as the draw. A throwaway cluster that is not ready ends a campaign only if no seed has had a verdict yet, since a seed's own ingredients may be the cause.

**Test.** `IngredientsTest` and `CampaignPartsTest`.

**Cost.** A plan that gave `binary` relative to the shell's folder must now give it relative to the plan's.
