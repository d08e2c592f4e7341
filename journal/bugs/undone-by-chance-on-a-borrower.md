# A borrower seemed to have undone a commit before the one that it skipped

**Found by** a sweep of fresh seeds, in 1 of 1,800, where the lender had skipped commits and the borrower was sound. A model developer then saw it on a PostgreSQL subscriber whose slot had been advanced: 3 of 5 runs named an `undone-commit`, and `pg_waldump` put the two that were checked before the first skipped commit.

**Cause.** After a skip, many of a borrower's rows differ from its borrowed history by a few units. One of them is soon off by just its last transfer, and so seems to have gone back. That anomaly is placed at the old commit, and two rules asked whether it came after the skip by that place.

**Fix.** Both go by where the row was seen to be wrong (`Anomaly.seenAt`). An older rule had covered only accounts of the skipped commits that the search had kept.

**The first fix went too far.** In 1 of 90 fresh pairs of bugs a borrower dropped a leg and skipped the next commit, and the leg was put down to the skip. A borrower's own skips now explain such a row only if there are four or more, so that the search may have left some out.
In another, a late window found the skip that the [look at its slots](restored-borrower-bounded-late.md) had taken for a restore. That look now yields to the window.

**Left at first.** In both, the entry now begins at the first fault, and the skip is in it and gets none of its own. All that is wrong on one borrower is one entry, as its rows are read through its slots. The skip [has since got its own entry](../borrower-beside-a-faulty-lender.md).

**Tests.** `LeftOutWriteTest`, `BlameSimulationTest`.
