# A check's stored function saw only 21 rows

**Found by** a model tester of own ledgers, on MySQL and MariaDB. The run passed, though the check gave a row to any other client.

**Cause.** `sql_select_limit` bounded the answer, and it cuts cursors too. Checks also ran in Ledgerwatch's `sql_mode`, where `"amount"` is a string even if the server has `ANSI_QUOTES`.

**Fix.** A `LIMIT` is added to the query itself, and it runs in the server's mode. Wrapping it in a subquery would have refused repeated column names, and lost its order.
The test also showed that MariaDB runs `OPTIMIZE TABLE` as a check, since that ends the read-only transaction first. The session is now read-only too, and a check that ends its snapshot is an error.

**Test.** `LedgersOnServers.aCheckMeansWhatItDoesToAnyOtherClient`.
