# A crash left a store with no tokens inconclusive

A model that reviewed [an earlier fix](wrong-read-waited-for-tokens.md) found it. A reader saw a commit that was never acknowledged, and a crash undid it.

**Cause.** History lacks that balance, and nothing showed the crash. A silence cannot, as a reader that is cut off hears the same.

**Fix.** The log can tell. Only a transfer that got no reply and was fenced as absent can have shown and gone. The balance is cleared if some of those add up to it, and stays a suspicion otherwise.

**Test.** `ReadAuditTest`; `NoTokensSimulationTest`, of which one seed in twelve failed before.

**A reader that stood still.** 3 of 60 seeds stayed inconclusive if an auditor was then paused for 7 s. By the time it told of its reads, the log had dropped the fenced transfers as verified. On such a store the lead auditor now asks for them each time it has verified more, and keeps them. A balance is held only against those that were still unverified when it was read. 60 of 60 such seeds pass.

**Still open.** They are in the lead auditor's memory alone, so one that takes over meanwhile lacks them. The facts would need a part for them. On starved cores, 2 of 11 real runs with two such crashes each were inconclusive, and that has not been measured since.
