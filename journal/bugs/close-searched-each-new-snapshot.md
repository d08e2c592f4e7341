# A close searched each new snapshot, and never ended

**Found by** the promise check, in the scenario `warm-sql`.

**How it showed.** Money was moved by hand on a store of the kind `sql`, and the lead auditor was paused during its search. The run failed at once, but was still closing after five minutes. Its entry stayed a `wrong-read`, though the rows were stored.

**Cause.** It had nothing to do with warm processes, which was the first guess. Two heap dumps of the leader, 4 s apart, showed that the list of finished searches kept growing. There were two faults.

1. A wrong row is filed at once, and is called stored only when a later read has it too. That read belonged to the search, and ended with its leader. The next leader had to find the row again, and could not, as the paused auditor had the only earlier rows. So the row stayed a wrong read.
2. A copy with a wrong read has [its latest failed snapshot](rot-hidden-by-a-wrong-read.md) searched too. Snapshots go on every 2 s during the close, and each failed. A search that shows nothing is tried five times, which takes 3 s. So the searches were never idle, and each counted as headway.

**Fix.** Any leader makes the later read of a filed row that lacks one (`OpenRow`). Only the first eight failed snapshots of a copy that misreads can be searched.

The first version counted the later read only if the row had not changed. A transfer that replaces the wrong value is the better proof, so it counts too where the copy's positions are exact.

**Test.** `LostRowSearchSimulationTest` has one test for each fault. Before the fix, five of its six runs had not ended after four minutes.

**Cost.** Up to 10 s more at the close of a failed run whose copy gives no later read.
