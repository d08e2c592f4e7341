# A follower that replays the opening was accused

**Found** by a model tester of [the fix for members](standby-at-an-earlier-run.md). A sound MySQL follower that was rebuilt from an earlier run's backup failed as `wrong-read`.

**Cause.** `AfterTheOpening` wrapped the members, and followers were added outside it.

**Fix.** It wraps them all, but leaves a follower alone that is not atomic: its heartbeat says nothing of its other rows.

**Test.** `AfterTheOpeningTest`, which now joins the copies as a node does. The tester's case failed on real MySQL before the fix, and passes now, as a follower and as a member.
