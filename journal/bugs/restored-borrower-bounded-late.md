# A restored borrower's bounds miss its first lost commit

**Open.** A model tester of the connectors restored a PostgreSQL subscriber with `history = "false"` from a backup. The verdict and the copy were right. Four of five runs gave a `damaged-row` with no commit, once with bounds that began after the backup. The fifth named a later commit as undone.

**Cause.** Not traced. The tester's guess is that the search begins at the last verified snapshot, and so bounds the restore and not the backup.

No fix was tried, and there is no test.
