# Commits that no history showed counted as verified

**Found by** a model tester of the verdict. Every commit of a run was torn, the only copy's history was then replaced, and the run passed.

**Cause.** A replaced history counted as covered once the next snapshot followed from the log. That shows the end state, and nothing of the commits on the way.

**Fix.** A gap is covered only if some member's history had those commits. Members with the same positions may each have had a part. Otherwise the run is `history-lost`, and `verified` stops before the gap. The snapshots after it are still checked, so damage there is still named.

**Wrong guess.** The first rule made a Galera cluster that syncs inconclusive when all its nodes crashed. Its adapter marks a crash by withholding one position. One position is now no stretch, if that member showed as many transfers as the log has.

**Test.** `ChecksTest.aReplacedHistoryIsCoveredOnlyIfMembersShowedEveryCommit` and `HistoryCoverageTest.nothingFromTheFirstGapOnCountsAsVerified`.

**Cost.** A sound store is inconclusive if every member's history is replaced or broken at once, as by `pg_upgrade` or a restore from a dump.
