# An ingredient that comes along with another ran on a team's own cluster

**Found** by a model tester of the further operations. A shape with `always = true` made a table and a trigger there, which `clean` left. A model tester who worked as a new user found that a combination in `never` was ignored if it named such an ingredient.

**Cause.** The checks of `own_cluster`, `never_with` and `never` went through the names in `use`, and the implied ingredients were added afterwards.

**Fix.** All three go through `Ingredients.inForce`. A combination also counts a setting whose values the plan sets itself. The first two checks moved from the plan's reader to the checks before a run, so that the folders of earlier runs still open.

**Test.** `IngredientsTest` and `IngredientDrawTest`.

**Cost.** A plan for your own cluster with such an ingredient is refused until it is marked `own_cluster` or listed in `never`.
