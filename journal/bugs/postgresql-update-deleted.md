# Release 19's second count of skipped updates was not read

**Found by** a model that read PostgreSQL's source. It was not shown on a real release 19.

**Cause.** With `retain_dead_tuples`, an update whose row was deleted on the subscriber counts as `confl_update_deleted`, and only `confl_update_missing` was summed.

**Fix.** Both are summed.

**Test.** `Release18Test.anUpdateOfARowThatWasDeletedThereCountsAsLeftOut`, which adds that column to release 18's view.

**Cost.** None.
