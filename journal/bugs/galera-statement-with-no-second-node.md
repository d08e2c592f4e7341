# Galera passed over a statement that no second node had applied

- **Found by** a model that mended the same fault for replicas.
- **How it showed.** With one node in the plan, a statement through a view changed a balance, another undid that, and the run passed.
- **Cause.** A commit that names none of the run's tables counted as empty unless another node said otherwise, also if there was no node to ask.
- **Fix.** A statement is passed over only once another node has served that position. That node logs the rows, so its own history shows the write.
- **Test.** `aStatementThatNoOtherNodeHasAppliedIsNotPassedOver`, `aStatementThroughAViewIsPassedOverOnlyIfAnotherNodeHasItsRows`.
- **Cost.** With one node, another application's write as a statement makes the run inconclusive. MariaDB does not log which tables it opened.

## Why one node cannot do better

Take `UPDATE shop.t SET n = n + 1`, and at once its reverse. On one server `shop.t` is a table, and on another it is a view of the run's accounts, made before the binlog begins.
Both binlogs have the same bytes, and every read before and after gives the same rows. A login with the manual's grants sees nothing of `shop` in the catalog. Yet only the second server made money.
So no observer with that login can pass the one and not the other. A wider login could see the view, so it stays a known issue.
