# A MongoDB member that keeps restarting stays unverified

**Found by** a model tester of MongoDB: nothing was verified for minutes. It was [mended later](backlog-asked-for-whole.md).

**Cause, as read.** The audit looks for heartbeats in a copy's whole backlog at once, and takes none until it has all. A restart ends the feed and drops its cache, so the next look begins at the same place.

**What was tried.** After a failed look, ask only as far as the 16th heartbeat, whose position another member has given. It was left out, because the runs could not show that it helps.
On four cores the member hardly ever finished its own recovery between two kills. Three runs without the change verified nothing until the kills had stopped, and then passed. One with it verified 900 transfers, and then stood still too.

**Test.** `BacklogTest`.
