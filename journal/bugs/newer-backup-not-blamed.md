# A member on a newer backup was not blamed

**Found by** a model that read the journal and the limits in the manual.

**How it showed.** All members were restored, and the store went on from the oldest backup. A member on a newer one was said only to keep the first lost transfer.

**Cause.** Only that transfer's slot was read.

**Fix.** At the close, a member that keeps it is blamed too if it lacks a heartbeat that it had shown.

**Test.** `MixedBackupsSimulationTest`, `LapseRuleTest`.

**Cost.** None that shows.
