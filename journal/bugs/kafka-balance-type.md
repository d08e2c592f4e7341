# A new type of the balance column failed a sound topic

**Found by** a model tester of the followers. The column went from `bigint` to `numeric(20, 2)` under load.

**Cause.** The spelling was learned once, from the first account.

**Fix.** A record's own schema or JSON type decides. Text with no schema is read, commit by commit, in the spelling in which most of its `before` values are the balances last given. So one record with a hundred times the money stays wrong. Those balances first came, after a restart, from records read again. That was wrong, as they may have the older scale; they now come from the checkpoint.

**Test.** `TopicReaderTest.theBalancesColumnMayGetAnotherType`, and the two tests after it.

**Cost.** 8 bytes for each account in the reader.
