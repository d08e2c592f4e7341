# MongoDB's history missed damage that the next commit overwrote

**Found by** nobody in a run: it was recorded in [the project's own journal](../no-harm-to-a-cluster.md).

**Cause.** Commits that wrote no row twice shared one read of what their rows held, from before the first of them. Damage that struck a row between that read
and the row's commit was in neither.

**Fix.** Each commit's rows are read at the version just before it. That is one more command for each commit on each member, so a feed sends eight at once.

**Test.** `RowsBeforeTest`, on made-up snapshots. No way was found to make a real member change a row at a chosen time with no entry in its oplog.
`applyOps` with `fromMigrate` was tried on 6.0 and 8.3, and hides nothing more from a change stream.
