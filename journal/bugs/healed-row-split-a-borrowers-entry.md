# A borrower's recurring fault was two entries

**Found by** a sweep of seeds under the stricter oracle.

**How it showed.** A borrower that kept dropping legs had a `wrong-read` and an `undone-commit`.

**Cause.** A wrong row that a transfer mends looks like a wrong read there. Another row outlasted that read, which was taken for proof of a second fault.

**Fix.** Such a row of a borrower proves no second fault.

**Test.** `LendingTest`.

**Cost.** None that shows.
