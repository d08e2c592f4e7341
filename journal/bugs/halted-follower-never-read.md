# A follower that halted on a missing row got no finding

**Found by** a model that read the journal and the limits in the manual.

**How it showed.** A follower that is not `atomic` lost an account, and halted at its next update. The run waited, and ended inconclusive.

**Cause.** Such a copy may hold half a commit, so it was never read as it stands.

**Fix.** Once it stands still and says that it has halted, it is read. No half of a commit removes an account or leaves one without a balance, so only that is judged.

**Test.** `HaltedFollowerSimulationTest`.

**Cost.** One question every 700 ms to a follower that stands still.
