# Wrong reads that outlasted the close were called a loss

**Found by** the model that mended shorter wrong reads.

**How it showed.** With no history, a member that answered with no rows for 40 s had `lost-history`, with 59 lost transfers.

**Cause.** Only a right read within 10 s took the loss back. A longer wait would only have moved the limit.

**Fix.** On such a store the lead auditor notes each member's restarts. One that lacks a heartbeat which it showed in the same life has a `wrong-read`, unless it has later commits and balances that follow from them. The entry says that its rows may be gone.

At first only the lead auditor's memory had those lives, and a store that reports none still got a loss. They are now among the facts, and a member that tells of no restarts is treated as one that had none. Its entry is true either way.

**What no observer could know.** If a member gives outdated rows to the end, and its reads never contradict each other, it gets a `stray-write`. Take a second store, on which that member really stores those rows. With no history, every answer of the two is the same for as long as the run lasts, and a longer wait only moves the end. The entry used to claim that the rows were written, and now says that it may be either. Its test used to ask for a `wrong-read`, which would be false on the second store.

**Test.** `LongEmptyReadsSimulationTest`, `LapseRuleTest`.

**Cost.** One call to each member every 700 ms, on stores with no history.
