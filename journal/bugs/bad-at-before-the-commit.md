# `bad_at` was a version that was right

Found by a model developer, in the simulation: with own positions and the first member gone for good, a bad commit at 60,730 had `bad_at` 37,877.

**Cause.** A commit that the first member does not show is sorted just after the last heartbeat that it did. That place was also given as the first version known to be wrong.

**Fix.** If the first member was not examined, no such version is known, and `bad_at` says so. The entry still names the commit by a copy's own number.

**Test.** `FirstCommitSimulationTest.aCommitThatTheFirstMemberNeverShowedHasNoBoundBelowIt`.
