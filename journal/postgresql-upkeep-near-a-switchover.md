# Upkeep near a switchover makes a sound run inconclusive

**Found by** a model tester of the fixes. A `GRANT` on the run's tables just after a promotion ended the run as `history-lost`, and a `REINDEX CONCURRENTLY` just before one as `closing-incomplete`.

By reading: the raw WAL is not trusted after any change to a table's row in `pg_class`, until the next record of running transactions, and `PromotionFeed` takes that for collected history. It came with reading the WAL of a promotion, which closed a false pass, so that stays.

Open: no fix was tried, and it has no test.
