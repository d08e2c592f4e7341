# A fleet passed though a copy had changed its past

The simulation found it, once a change to the readers had redrawn its schedules. A replica left a transfer out of the lists that it gave to readers, and gave it to the audit.

**Cause.** A fleet's reader tells the audit of eight windows at a time. If it had to skip some history before the eighth, its next listing replaced what it had saved up. It also dropped that when another node took its area.

**Fix.** The reader tells what it has in both cases.

**Test.** `ReadersTest.aFleetsReaderTellsWhatItHasSavedUpBeforeItSkipsOrGivesWay`.

**Cost.** One more message at each skip or move.

**What is left.** Up to seven windows of first lists are lost with a reader that dies, and are not told at the end of a run.
