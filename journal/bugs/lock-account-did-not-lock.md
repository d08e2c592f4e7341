# The manual's dialect for HSQLDB did not lock

- **Found by** a model tester of the journal and the kind `sql`.
- **What happened.** With the style `locking`, `doctor` passed, and a sound HSQLDB failed as `undone-commit` or `damaged-row`.
- **Cause.** HSQLDB takes `SELECT ... FOR UPDATE` and locks nothing. The dialect's trial only ran that query on an empty table.
- **Fix.** `lock_account` may have statements before its query, and the manual's dialect locks with an `UPDATE`. In that style the trial locks an account and has a second session change it. The dialect is refused if both commit and the second did not wait.
- **Test.** `OtherDatabaseTest.theStyleLockingIsRefusedUnlessTheDialectsLockKeepsOthersOut`.
- **Cost.** A claim in that style takes a second longer. A plan with followers leaves the trial out, because its account would reach them.
