# A commit that every copy lacked hid a borrower's wrong row

**Found by** a sweep of seeds under the stricter oracle.

**How it showed.** The store dropped an acknowledged commit, and a borrower dropped a leg of the next. Only the first had an entry.

**Cause.** A borrower's rows are not judged once it lacks a commit, as the lender's history then does not fit them. But it does fit if the lender lacks that commit too.

**Fix.** Then they are judged.

**Test.** `LendingTest`.

**Cost.** None that shows.
