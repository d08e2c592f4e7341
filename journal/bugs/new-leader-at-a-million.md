# A new leader is slow to catch up at a million a second

**Found by** runs on [300 machines](../a-third-cut-off-at-speed.md). **Open.**

**Cause.** A leader hands its work on only up to a snapshot that has been read, and only if that is 32 windows ahead of the progress. With 200,000,000 accounts snapshots are 12 s apart, so a successor reads and joins up to 15 s of load again.

**Tried.** The ledger check was saved at every fourth window, and handed on from four windows ahead, with no snapshot. The successor then read nothing old again, and the other cases of `RereadSimulationTest` held.
It was not kept. Every run with slow snapshots would carry each window's tallies in its facts all the time, with a count for each stream, and facts that grew are what broke 1,000 machines.
The simulated fleet cannot weigh that: its snapshots are quick, and its traffic was the same to the byte with and without the change. No real fleet was to be had.

**Test.** `RereadSimulationTest.alsoIfSnapshotsAreAsFarApartAsInALargeBank`, expected to fail.
