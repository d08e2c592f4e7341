# A swap by two renames failed a sound MySQL or MariaDB

- **Found by** a model that mended the order of columns, whose own script swapped a table so.
- **How it showed.** `LOCK TABLES`, a whole copy, and two `ALTER TABLE ... RENAME` ended in `wrong-read`: "a read gave no row". MariaDB allows no `RENAME TABLE` under a lock, so this is the plain way there. It is a race: 0.4.0 failed one run of three.
- **Cause.** The first rename frees the lock on the old name, and a replica holds none. A read between the two got "no such table", which counts as an empty table, so that a dropped one is a loss.
- **Fix.** If just one table is missing, `Database.lacksTable` looks again for a second. If the table comes back, the read has only failed, and is made again. A heartbeat waits as long before it makes a lost table anew.
- **A first fix** waited only for the accounts. A model tester of the SQL adapters then swapped the receipts.
- **Test.** `DatabaseTest.oneTableIsGoneOnlyIfItStaysAway`. With 0.2 s between the renames, a real run failed before, and passes on both servers. With 6 s it still fails.
- **Still open.** The second is the harness's own choice, so that longer swap is a false alarm. `DatabaseTest.norIsOneWhoseSecondRenameComesLate` is expected to fail.
- **Cost.** Each read of a single table that is really gone takes a second.
