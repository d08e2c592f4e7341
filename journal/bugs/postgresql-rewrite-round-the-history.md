# Two table rewrites could make money and take it back unseen

Found by a model developer, who went through the ways to write round PostgreSQL's history.

`ALTER TABLE account ALTER balance TYPE bigint USING balance + 1000` changes every balance, and `pgoutput` leaves rewrites out. If a second rewrite
took it back before a snapshot, a read or the next transfer, the run passed.

| option | why, or why not |
|---|---|
| Call every rewrite a doubt | Sound upkeep would be inconclusive. |
| Parse the raw WAL | The new rows go to a file with no name, and the catalog row that names it may be only in a compressed page image. |
| Decode the slot again with `test_decoding`, which can include rewrites | Chosen. It runs only after a column of the tables was altered, so `VACUUM FULL` and `CLUSTER` cost nothing. |

A rewrite logs its new rows and no old ones. They are held against what the slot's WAL has shown before: the rows written since the pin, and after one
rewrite all of them. What differs joins the history at the rewrite's commit. The pin passes a rewrite only with a snapshot that came after it, so
of two that hide each other the second is always compared.

What the first did to a row that nobody had written since the pin is in no record, so that row gets bounds, which end at the second rewrite. If it changed
rows of both kinds, the report at first had a second entry, as the history listed the undoing of the idle rows and not their change. A rewrite that is
found by the busy rows now teaches nothing about the idle ones. Without the plug-in, a run in which a column is altered is inconclusive.

The other ways are closed: a table that is taken out of the publication breaks [its seal](postgresql-publication-put-back.md), a published
table cannot be made unlogged, a lost replica identity stops the feed, and rows that come back after `TRUNCATE` are inserts with no delete before them.

Tests: `RewrittenTableTest`, `UpkeepTest.whatRewritesChangeIsInTheHistoryAndSoundOnesAddNothing`.
