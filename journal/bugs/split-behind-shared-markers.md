# A split brain was called a missing marker on every copy

Recorded in the project's own journal, from two rare seeds. The member that left had taken only markers.

**Cause.** Its branch was taken to begin at the first marker after its last heartbeat. But heartbeats had stood still before it left, so that marker was the others', and their transfers came after it.
The member then seemed to follow them, and was cleared.

**Fix.** A branch begins after the last transfer that it shares. Both seeds name the split on their old timing.

**Test.** `BranchSearchTest`.
