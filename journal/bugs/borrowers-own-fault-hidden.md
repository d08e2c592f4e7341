# A lender's fault hid its borrower's

**Found by** a model that read the journal and the limits in the manual, and again by a sweep of fresh seeds under the stricter oracle.

**How it showed.** Once the first member was wrong, a skipped commit or a rotten row of a follower that borrows its history got no entry.

**Cause.** All that the borrower showed from then on was dropped, as it might be the lender's.

**Fix.** A commit on which the members agree, and that the borrower's slots lack, stays. So does a damaged row that none of the lender's faults touches, if those are too few for the search to have left any out.

The skipped commit at first stayed only on a store with history. The borrower's slots are its own with none too, so that condition is gone. In 150 seeds with no history and a bug on the lender alone, no sound borrower got a `missing-commit`.

**Open.** A rotten row is still dropped if the store has no history, or the lender has four faults or more. The search may then have left out a fault of the lender in that row. Holding the row against another member's snapshot would tell, and was not built.

**Test.** `BorrowersOwnFaultSimulationTest`, `LendingTest`.

**Cost.** None that shows.
