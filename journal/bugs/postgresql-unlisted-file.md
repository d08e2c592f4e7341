# Two rewrites of a table around a promotion made a sound run inconclusive

**Found by** [a campaign under Patroni](postgresql-listing-out-of-date.md), whose close was stopped after two minutes.

**How it showed.** We staged it: after a switchover the run's slot is dropped, and the accounts are rewritten twice with transfers in between. The run ended as `history-lost`.

**Cause.** With no slot, commits come from the raw WAL, which names only files. Nobody had listed the file that the table had between the two rewrites.

**Fix.** `TableCopy` finds that file in the first rewrite's own records. It must be the only new table of its transaction, and have been filled by whole pages, as `VACUUM FULL` and `CLUSTER` do. A reader that begins between the rewrites starts again further back.

**What stays.** A wrong guess would accuse a sound store, so the file is not guessed after `ALTER TABLE`, after `TRUNCATE`, for a table that was empty, for one whose own long columns give it a TOAST table, or if the transaction made another table too. A second rewrite before the next listing then still leaves a gap.

**Options.** The WAL also has the change to `pg_class`, but it may hold only the bytes that differ, and does not say whose row it is. An event trigger could list the files, but `VACUUM FULL` fires none.

**Test.** `UpkeepTest.aCopyIntoAFileThatNobodyListedIsFollowed`, and `anyOtherRewriteIntoSuchAFileIsNotGuessedAt` for the other side.

**Cost.** None.
