# A campaign whose folder was moved wrote over the next night's results

**Found** by a model tester of the operator's tools. Tonight's failure vanished from `junit.xml` when last night's campaign ended.

**Cause.** A run holds its folder open and writes through that handle, but a campaign wrote by name.

**Fix.** A campaign, `shrink` and `selftest` hold their folder too, and write and delete only through the handle. No run starts once the name leads elsewhere. The run that the move stopped gets no result unless it has a finding, so `--resume` in the moved folder runs that seed again.

**Test.** `SavedFindingsTest`.

**Cost.** A campaign whose folder is moved ends early, with the status 3.
