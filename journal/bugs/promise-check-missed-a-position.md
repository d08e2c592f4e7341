# The promise check did not know a lost commit's LSN

**Found by** the check's own scenario `postgresql-restored-as-log-and-workers-crash`, which objected that a commit was named.

**Cause.** The recorder noted positions only from the primary's history. In that run the audit had read the lost stretch for the standbys alone, from the same log. The first guess, that the judge did not use those positions, was wrong.

**Fix.** The recorder notes them for every copy that shares the log.
