# Two scenarios of the promise check do not hold

**Found by** `tools/promises --quick` on the release's product code. The other 30 scenarios held. Both are open, and no fix was tried.

**`torn-replication-primary-lost-300ms`.** The first member is killed for good 300 ms after it tears a commit. The entry has the right kind and copy, and its upper bound is that commit. It does not name it, since "the copies may have differed before". That showed in 4 of 4 runs, and in 1 of 3 on 767088d2. The cause was not traced.

**`premature-snapshot-leader-keeps-dying`.** The blamed copy's `verified_through` is the lower bound of its finding, where no snapshot of it was read. The check accepts that only if it has seen a higher figure in an earlier report. The report was wrong, and such a figure now becomes 0. It showed in 4 of 4 runs, and in 2 of 2 on 767088d2.

**Test.** Those scenarios, by `python3 tools/promises --only NAME`. Neither has a test that is expected to fail.
