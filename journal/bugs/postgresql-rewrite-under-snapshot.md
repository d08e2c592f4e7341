# A table rewrite looked like a wrong read

Found by a model tester. `ALTER TABLE … ALTER COLUMN … TYPE` on a sound cluster gave a `wrong-read`: the table was empty.

PostgreSQL documents that a rewrite and `TRUNCATE` are not MVCC-safe: a snapshot from before them sees no rows, unless it already holds a lock
on the table. `beginSnapshot` took its snapshot first. It now locks the three tables first. One that is missing, or cannot be locked, is skipped.

Test: `UpkeepTest.aRewriteEmptiesNoTableUnderASnapshot`.
