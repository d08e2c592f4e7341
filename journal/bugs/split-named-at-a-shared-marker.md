# A split was named at a commit that all members had

**Found by** a sweep of fresh seeds under the stricter oracle.

**How it showed.** A member went back to version 19 and acknowledged markers alone. The `split-brain` named 18.

**Cause.** With no transfer of its own, its first marker after its last heartbeat was taken for the start. That one had come with its backup.

**Fix.** Markers that another member lists at the same position are left out.

**Test.** `HistoryTailTest`. The seed plays otherwise since another change, so it was not played again.

**Cost.** None that shows.
