# One entry replayed as two

**Found by** the simulation, in 1 of 24 runs with two table swaps and no history.

**Cause.** Rows joined an entry through exhibits that went into another entry's evidence.

**Fix.** Each entry is grouped again from its own exhibits, as a replay does, and is parted if they part.

**Test.** `ReplayableEntriesTest`, which has the five exhibits of the failing seed that are needed, and fails on 0.4.0. The seed itself proves nothing any more, as every change of timing plays it otherwise. **Cost.** Runs with several entries group twice.
