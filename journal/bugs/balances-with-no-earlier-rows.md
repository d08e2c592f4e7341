# Wrong balances gave no finding without their earlier rows

They were known issues, from models that had worked on large banks and on lost history.

**Cause.** Every exhibit of a wrong balance needed the verified row, and room for all rows. A follower was never read as it is, since it may be reloading.

**Fix.** The verified weight and the transfers in a member's slots say what all its balances must weigh. If they twice do not, by the same amount, that is a `stray-write` with bounds, which yields to any finding with rows. A follower is read once it shows new heartbeats, and has every account and every transfer.

**Still open.** Such an entry names no account. Two rows are four unknowns, and a tally has two linear sums; more sums would only move the bound, at a cost for every row read.

**Test.** `LargeBankSimulationTest`, `NoMoreHistorySimulationTest`.
