# Two table rewrites can make money and take it back unseen

Open. Found by a model developer, who went through the ways to write round PostgreSQL's history.

`ALTER TABLE account ALTER balance TYPE bigint USING balance + 1000` changes every balance, and logical decoding leaves rewrites out. A snapshot,
a read or the next transfer finds that. If a second rewrite takes it back before any of those, the run passes.

To call every rewrite a doubt would make sound upkeep inconclusive. The new rows are in the raw WAL, but as a new file, with no old values to hold
them against. No fix was built.

The other ways are closed, by the code: a table that is taken out of the publication breaks [its seal](postgresql-publication-put-back.md), a published
table cannot be made unlogged, a lost replica identity stops the feed, and rows that come back after `TRUNCATE` are inserts with no delete before them.

Test, expected to fail: `UpkeepTest.aRewriteThatChangesBalancesIsInTheHistory`.
