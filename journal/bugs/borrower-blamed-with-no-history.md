# With no history, a sound borrower is blamed with its lender

**Ended** by [refusing that set-up](../borrower-beside-a-faulty-lender.md). A model developer planted one bug on the first member of a store with no history, beside a borrower. In 3 of 150 seeds the entry blamed the borrower.

**Cause.** In two, a transfer read the lender's wrong balance and wrote it to the other members. Their steps then count as the same damage, so the lender is not wrong alone, and what the borrower shows through its history is kept. In the third, the lender left a row out of a scan from which the borrower's snapshot was rolled back, and only the borrower had a `wrong-read`.

No fix was built. Leaving the other members' steps out of that comparison looked likely to take the borrower out of an entry for a table that is swapped on every copy, which shows in the same way.

With history, 1 of 260 fresh seeds of one bug gave a sound borrower a `wrong-read`. Its lender got many balances wrong, in commits that shared positions. That was not traced.

**Tests.** One each in `BorrowersOwnFaultSimulationTest` and `BlameSimulationTest`.
