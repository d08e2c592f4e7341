# A restart of MongoDB 6.0 leaves commits checked by snapshot only

**Found by** nobody in a run: it was recorded in [the project's own journal](gaps-in-history.md). **Still open.**

**How it shows.** The commits that the audit had not read from a member when it restarted are not checked one by one on that member. A fault there that heals passes.

**Cause.** 6.0 drops its snapshots at a start. The oplog still has the commits, but not what their rows held before, and a row history must give both.

**What would fix it.** A history that may leave out earlier values, so that the audit holds at least the written ones against the other members. It was not tried.

**Test.** `RowsBeforeTest.listsTheCommitsFromBeforeARestartThatDroppedTheSnapshots`, expected to fail.
