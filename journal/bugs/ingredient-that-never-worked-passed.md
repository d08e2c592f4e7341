# A run passed though an ingredient had never worked

**Found by** a model that read the manual, and by a model tester on PostgreSQL.

**How it showed.** A job that failed every time left the run green. A routine statement whose `pick` gave no row counted as checked, and the report did not name it.

**Cause.** The counts of ingredients went only into the report. The close took a reply with no answers for an answered statement.

**Fix.** The facts list every spelling, job and statement until some host has seen it work (`Exercise`). The load goes on for up to `max_pause` while one has not, a job that has only failed is tried five times a second on a throwaway cluster, and then the run is inconclusive. A job that only serves another ingredient may find nothing to do. At the close, a statement that has lost its subjects on every copy is asked again for 5 s.

**Test.** `StatementSimulationTest` with its three cases about subjects, `ProverTest.anIngredientThatNeverWorkedAndTooFewTransfersEachBarAPass`, and `IngredientsIT.aSpellingNeverOverdrawsAndAJobThatAlwaysFailsBarsAPass`.

**Cost.** A run lasts longer while an ingredient has yet to work, and a plan with one that never can no longer passes.
