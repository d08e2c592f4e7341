# A swap by two renames failed a sound MySQL or MariaDB

- **Found by** a model that mended the order of columns, whose own script swapped a table so.
- **How it showed.** `LOCK TABLES`, a whole copy, and two `ALTER TABLE ... RENAME` ended in `wrong-read`: "a read gave no row". MariaDB allows no `RENAME TABLE` under a lock, so this is the plain way there. It is a race: 0.4.0 failed one run of three.
- **Cause.** The first rename frees the lock on the old name, and a replica holds none. A read between the two got "no such table", which counts as an empty table, so that a dropped one is a loss.
- **Fix.** Rows count as gone only if all three tables are missing. With fewer missing, the read has only failed, and is made again.
- **A first fix** waited only for the accounts. A model tester of the SQL adapters then swapped the receipts.
- **A second fix** looked again for one second. A real run then passed with 0.2 s between the renames, and failed with 6 s. No wait is long enough: a table that comes back after the run gives the same answers as one that never does.
- **Test.** `DatabaseTest.aTableWhoseSecondRenameComesLateIsNotGone`.
- **Cost.** A single table that is really gone makes the run inconclusive.
