# Two table rewrites after a failover looked like damaged rows

**Found by** a campaign under Patroni that ran `VACUUM FULL` and `CLUSTER` every 5 s. It reported a `damaged-row` on the former primary, though all members agreed.

The raw WAL names files, not tables, so readers keep listings of the tables' files, each with the WAL position at which it was made. On reaching that position, the raw reader took the listing as the truth.
But a commit is in the WAL before a query shows it, and longer before if it waits for a standby. In this run the second rewrite committed at 0/4EF4E98, and a listing at 0/4EF5A18 still named the first rewrite's file.
The reader went back to that file, and left out every write to the accounts until the next listing. The audit rolled a snapshot back without those writes, and found rows that no commit had changed.

A listing now never displaces a file that came with a later listing. The same rule covers a reader that starts between two rewrites, and learns only afterwards that the first has ended.

| reader, on the WAL that the run left | changes to accounts | changes that do not start from the last value |
|---|---|---|
| before | 3,012 | 27 |
| after | 3,130 | 0 |

All four accused accounts were written in the 118 changes that had been left out.

Wrong guesses: we first searched the history just before the version of the failed check, where the first rewrite began. The `xmin` of the accused rows showed that they were written 26 s later, on the next primary.
We also suspected a snapshot that was read across a rewrite, but a snapshot locks the tables first.

## A rerun stalled for another reason

In a rerun of the plan, every stream from the run's slot failed with `could not map filenode`, and the readers tried that slot again without end.
The slot still claimed the old rows of `pg_class`, but the WAL shows that the server had pruned them. Patroni had just dropped the slot, and it was copied back from a reader's temporary slot at about the time when that reader left.
We suspect that the server protects no rows while it copies a slot that is being dropped, but we have not shown that.
A slot that fails in this way is now dropped, like one whose WAL is gone, and the raw WAL gives its commits.

Still open: that rerun also had a file that no reader had listed, 15 s after the promotion. The raw reader gives nothing until it has seen every listed file take over, so such a file also blocks earlier commits, and the run is inconclusive.

With both fixes, the plan passed in two of three runs. The other met a file that nobody had listed. It accused no copy, but had not ended after more than two minutes in its close, when we stopped it.

Tests: `RawTablesTest` and `PrunedCatalogTest`.
