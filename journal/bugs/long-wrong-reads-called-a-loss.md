# Wrong reads that outlasted the close were called a loss

**Found by** the model that mended shorter wrong reads.

**How it showed.** With no history, a member that answered with no rows for 40 s had `lost-history`, with 59 lost transfers.

**Cause.** Only a right read within 10 s took the loss back. A longer wait would only have moved the limit.

**Fix.** On such a store the lead auditor notes each member's restarts. One that lacks a heartbeat which it showed in the same life has a `wrong-read`, unless it has later commits and balances that follow from them. The entry says that its rows may be gone.

At first only the lead auditor's memory had those lives, and a store that reports none still got a loss. They are now among the facts, and a member that tells of no restarts is treated as one that had none. Its entry is true either way.

**Open.** If every member gives outdated rows to the end, those whose reads never contradict each other get a `stray-write`. No fix was tried.

**Test.** `LongEmptyReadsSimulationTest`, `LapseRuleTest`.

**Cost.** One call to each member every 700 ms, on stores with no history.
