# A crash left a store with no tokens inconclusive

A model that reviewed [an earlier fix](wrong-read-waited-for-tokens.md) found it. A reader saw a commit that was never acknowledged, and a crash undid it.

**Cause.** History lacks that balance, and nothing showed the crash. A silence cannot, as a reader that is cut off hears the same.

**Fix.** The log can tell. Only a transfer that got no reply and was fenced as absent can have shown and gone. The balance is cleared if some of those add up to it, and stays a suspicion otherwise.

**Test.** `ReadAuditTest`; `NoTokensSimulationTest`, of which one seed in twelve failed before.

**Still open.** On starved cores, 2 of 11 runs with two such crashes each were still inconclusive. So were 3 of 60 seeds in which an auditor then stood still for 7 s; one is kept as an expected failure. The cause is not known. A guess is that the log had dropped the fenced transfers as verified before a leader asked for them.
