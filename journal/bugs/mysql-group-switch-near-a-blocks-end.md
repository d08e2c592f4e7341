# A group's switch near the end of a block stops the audit

Recorded in the project's own [journal](../gtid-positions.md#a-group). **Open.** Only a unit test shows it.

**How it shows.** The old primary has under 2,000 numbers left in its block of GTIDs, and the new one takes the next block. Its commits are held until 2,000 numbers lie between them and the last one of the old block. If the load ends first, the run is inconclusive.

**Cause.** A number that near is taken for a commit that was logged out of turn, and waits for those before it.

**Tried.** The first commit after a switch waited only 2 s, as a far one does. The reader then gave both new commits. But a member's position is counted from its set of GTIDs, which does not say who made them, and that count still left both out.
And with no switch to go by, the same change released commits that were truly out of turn. A reader and a count that disagree could accuse a sound member, so it was taken out.

**Test.** `GtidOrderTest.aNewPrimarysBlockIsReadThoughTheOldOneWasNearlyUsedUp`, expected to fail.
