# Findings on a borrower claimed more than its history can show

**Proven first.** A lead from a model developer. A fault that only a follower with borrowed history showed was called proven first, though such a history can hide an earlier one that healed.
`Writeup` no longer says so. Test: `RelationTest.whatOnlyABorrowerShowsIsNotProvenFirst`.

**Bounds.** Found by a model tester. A replica skipped a transfer while Galera's first node was rebuilt, and its `good_through` lay 787 commits after that transfer.
The follower shares its lender's gap, so only the comparison of all slots at the close met the missing receipt, and put it in the last window.
A borrower's slot that is absent or malformed, with no commit to stand for it, now has no lower bound. The commit is still not named. Test: `LeftOutWriteTest`.
