# A large swap under a savepoint had no verdict

**Found by** the model that mended [large swaps](postgresql-large-swap.md), by reading.

**Cause.** Over 200,000 writes are folded into each row's last value, and so lose their places. A subtransaction's could not be ordered with its parent's, and were dropped. With no replica identity, later updates then had no old rows.

**Fix.** A fold keeps its first and last place. At the commit, folds and single writes are applied in that order. If another subtransaction wrote to the same table in the middle of a fold, the order is still unknown, and the run still inconclusive.

**Test.** `UpkeepTest.soDoesOneThatIsMadeUnderASavepoint`.

**Cost.** For a moment, such a commit's balances are in memory twice.
