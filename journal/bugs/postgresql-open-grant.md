# An open `GRANT` on columns stopped the audit

**Found by** a model tester of the fixes. It came with the search for table rewrites, which waited while any transaction had changed the columns' rows in `pg_attribute`. A sound run ended as `closing-incomplete`.

A rewrite also changes the table's row in `pg_class`, so the wait now needs both. `UpkeepTest.aGrantOnColumnsThatStaysOpenHoldsUpNoHistory` shows it. An open transaction that changes both rows in some other way still holds the audit up.
