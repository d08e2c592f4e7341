# Time with no leader was in no pause

**Replaced** by [dating commits](../dating-commits.md), which also ends what was left here.

A model tester of the core paused the whole harness for 18 s, and the workers for 18 s more. With `max_pause` at 20 s the run passed, and listed one pause of 12 s.
The project's own journal had recorded the other side of it: such time counted as load, up to the workers' lease.

A new leader took the first 5 s of the gap for load, dropped the rest, and counted 2 s more before it missed the workers. That also reset the launcher's count.

Now each worker node says when it last stood still, and for how long. A new leader holds the clock until it has heard them, for 2 s at most.
The part of the gap in which none ran is a pause, and the rest is load. Two pauses with no commit between them are one.

The first try still counted the gap as load, for two reasons. Statuses from before the freeze waited in the auditors' queues. And an update that had waited in a
socket made the gap look short. Both are now told by their age.

A leader that stands still for under 4 s keeps the lead, and counts that time as what it was counting before. So the load time can be that much too high.

Tests: `LongPauseSimulationTest.timeWithNoLeaderIsAPauseAsFarAsTheWorkersStoodStill`, and `RunClockTest`.
