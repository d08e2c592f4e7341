# A worker that could not hear kept a sound run from closing

Found by a model tester of the core, with an inbound partition or a link of 500 ms. Dead, the worker would have barred nothing.

**Cause.** Its check-ins arrived and the answers did not, so it never got the order to stop, and the roll call waited for it.

**Fix.** A check-in says whether answers come. A node that gets none counts as down, and at the close its launcher hands in the replies on its disk.

**What went wrong on the way.** A worker that is also a stand-in answers its own check-ins. It then seemed to hear, though it could not hand in, or followed a lead of its own
that never learned of the close. So at the close only other nodes' answers count.

**Tests.** `SlowLinkSimulationTest.aSoundStorePasses`, `HearingTest.itSpeaksForItsOwnNodesThatHearNothing`.
