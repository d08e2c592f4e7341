# A copy showed no progress until it had served its whole backlog

**Found by** the model that staged [the closes that had been stopped](../stopped-closes.md), on sharded MongoDB.

**How it showed.** With 25 s of load unread, no window of a copy was checked for 12 s, and then all of them were. A close whose backlog takes longer than `max_pause` to read would be given up while the copy served it steadily.

**Cause.** A copy's windows are cut at its heartbeats, and one request asked for all heartbeats up to its newest position. A feed can answer that only once it has gone through every commit in between.

**Fix.** A copy that is 64 or more heartbeats behind is asked for a share of its backlog that should hold about 32.

**Test.** `BacklogTest.aLongBacklogIsAskedForInPartsFromTheStart`.

**Cost.** Three more calls for each 32 heartbeats of a backlog. They go on beside the reading of the windows.
