# A follower that replays the opening is accused

**Found** by a model tester of [the fix for members](standby-at-an-earlier-run.md). A sound MySQL follower that was rebuilt from an earlier run's backup failed as `wrong-read`.

**Cause,** from reading. `AfterTheOpening` wraps the members, and followers are added outside it.

**Open.** No fix has been tried, and it has no test.
