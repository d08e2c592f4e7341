# A subscriber that was restored from before the run got no finding

**Found by** a model tester of the followers. Its total was wrong at the last heartbeat, and the run was only inconclusive.

**Cause.** That backup lacks the run's publication and slot. `Renewal` begins a new history only while the publication, or the run's line in a comment, shows that the run goes on; otherwise nobody would drop the new slot. A follower's tables never get that comment.

**Fix.** On a follower, markers that change within 1.5 s show that the run goes on. It is the sign by which a run already tells that another is using the tables.
The audit then reaches the subscriber's rows, and [what it has lost](restored-borrower-bounded-late.md).

**Not covered.** A backup from before any run has no heartbeat's row, and a subscriber passes over updates of a row that it lacks. That is [the emptied replica](emptied-replica-gets-no-finding.md), whose fix was shown only on a member. Such a subscriber gets no new history: `Release18Test.soDoesOneThatHasLostItsMarkersToo` is expected to fail.

**Test.** One in `Release18Test`. As it was first written it asked for a new history with no sign of a live run. It now requires none then, and one once heartbeats arrive.
