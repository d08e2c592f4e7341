# With no history, an added row had no commit

**Found by** a model tester of the core.

**How it showed.** With `store.history = false`, the planted `extra-row` was a `damaged-row` with wide bounds: "no commit changed it".

**Cause.** Changes are worked out only for the accounts that receipts name. The search of the snapshot took that history for whole.

**Fix.** For a row beyond the bank's accounts, old reads are bisected by version. A copy with positions of its own takes the first member's. The first try searched only up to the failed snapshot, which is too early for a borrower: its snapshot is rolled back, and shows later rows.

**Test.** `AddedRowSimulationTest`.

**Cost.** Some twenty reads of one row for each such row. A stray write to an account that no receipt names is still a `damaged-row` with bounds there.
