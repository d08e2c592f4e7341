# A subscriber that was restored from before the run got no finding

**Found by** a model tester of the followers. Its total was wrong at the last heartbeat, and the run was only inconclusive.

**Cause.** That backup lacks the run's publication and slot. `Renewal` begins a new history only while the publication, or the run's line in a comment, shows that the run goes on; otherwise nobody would drop the new slot. A follower's tables never get that comment.

**Open.** No fix was tried. The run's mark reaches a follower as a row, and could be that sign, unless it is among the skipped commits.

**Test.** One in `Release18Test`, which is expected to fail.
