# A lender's fault hid its borrower's

**Found by** a model that read the journal and the limits in the manual, and again by a sweep of fresh seeds under the stricter oracle.

**How it showed.** Once the first member was wrong, a skipped commit or a rotten row of a follower that borrows its history got no entry.

**Cause.** All that the borrower showed from then on was dropped, as it might be the lender's.

**Fix.** A commit on which the members agree, and that the borrower's slots lack, stays. So does a damaged row that none of the lender's faults touches, if those are too few for the search to have left any out.

**Test.** `BorrowersOwnFaultSimulationTest`, `LendingTest`.

**Cost.** None that shows.
