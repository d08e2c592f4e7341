# A borrower got a second entry after a loss

**Found by** two sweeps of fresh seeds of the simulation, once each.

**How it showed.** Beside the right `lost-history`, the follower had a `stray-write` or `missing-leg` for a commit that it never made.

**Cause.** Its history is put together from its lender's answers, which may come from before and after the loss. A commit that is wrong in itself counted as a fault of its own.

**Fix.** If only borrowers show it, at or after a loss of their lender, it is an effect of that loss. A commit that is wrong on a member keeps its entry.

**Tests.** `LendingTest`, and one seed of `BlameSimulationTest`.

**Cost.** A borrower's real torn commit after such a loss joins that entry too.
