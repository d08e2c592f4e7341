# Most of a busy worker's balances were never judged

A model tester of the followers gave workers a made-up balance of the busiest account for 10 s, and the run passed. A first fix judged up to 2,048 balances a second, and left out the rest. A model that read the project's records listed the other cases.

**Cause.** Every bound ended the check: the 2,048, the turns of a fleet's nodes, an audit that was eight batches behind, a slow transfer, the end of the load, a missing `tail` token, and a store with no history. Reads that name their position were repeated only five times a second, and so were the receipts in a read checked.

**Fix.** Every row of a worker's read that no commit proves is judged: by a second read at its position, by history, or by a search of the member's past. Balances wait in the worker while the audit is behind, the audit keeps their history meanwhile, and the load waits if they become too many. [The design](../workers-balances.md#every-balance) has the options, what is still left out, and the cost.

**Test.** `BalanceGathererTest`, `WorkerReadsTest.soMustASingleBalanceOnWhichNothingCommits`, and in `MadeUpReadsSimulationTest` the worker that stands still, the store with no tokens and the store with no history.
