# A halted member's skipped commit was a stray write

**Found by** a model tester of MySQL upkeep.

**How it showed.** A member skipped a commit while it was rebuilt, and halted. It had a `stray-write` with no commit.

**Cause.** Its balances were held only against its own slots. Later transfers had written the right balances, which the slots no longer explained.

**Fix.** Its slots are held against the order of the log's committed transfers, from the replies or the first member's history. One that it lacks before one that it has is a `missing-commit`. It is named if the skipped transfers touch every wrong account, and is an upper bound otherwise.

**Test.** `RebuiltMemberSimulationTest`, `RemainsRuleTest`.

**Cost.** None that shows.
