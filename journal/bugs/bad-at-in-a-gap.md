# `bad_at` was a version that was right

Found by a model tester of the core. Each member had positions of its own, and a commit was torn within a gap of the first member's history. `bad_at` was 650 commits too early.

**Cause.** A commit with no place is sorted just after the heartbeat before it. That number was kept out of the report only if the first member had not been examined at all.

**Fix.** It is also kept out if that member has the commit, and its history did not say where.
The first try looked only at the cause's first exhibit. It passed its test and failed on the real programs, where the first member's rows sort first.

**Test.** `UnplacedStepTest`.
