# An atomic follower that reloaded its rows was accused

**Found** by a model tester of the followers. One transaction of the follower deleted every row and inserted it again, unchanged. The run failed with `repeated-commit` and `stray-write`.

**Cause.** `Replacements` joined each deletion with its insertion, and listed the pair even where nothing had changed. MongoDB's feed joins them earlier, in the same way.

**Fix.** Such a pair is no change. A plain write of the same value still is one, since it may be a commit that is applied twice.

**Tests.** `UngroupedTest.rowsThatAreDeletedAndInsertedAsTheyWereAreNoWrites`, and `ImagesTest`.
