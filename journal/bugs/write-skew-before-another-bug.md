# Write skew was dropped if another violation followed

**Found by** a model tester of the core.

**How it showed.** Write skew struck at version 1169, and a torn commit at 1323. The report had only the torn commit, and called it proven first.

**Cause.** The limits were judged only as a stretch was verified, and a suspicion or a finding stops that.

**Fix.** The check [goes on up to the first finding](../one-lifecycle-for-checks.md), and the search claims no more than it has judged.

**Test.** `BugPairsSimulationTest.writeSkewIsNamedThoughAnotherBugFollows`.

**Cost.** The progress carries one more number. A failed run that has an undecided breach can end up to 5 s later.
