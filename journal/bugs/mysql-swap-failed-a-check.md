# On MySQL, an online swap of a ledger's table failed a sound run

**Found** by a model tester who worked as an ordinary user, and swapped a table as an online schema tool does. A check that waited for the swap then read the new table in its old snapshot, missed the last rows, and named over 20 sound payments.

**Cause.** A snapshot locks only the run's three tables. Only PostgreSQL's checks asked whether another table was newer than their snapshot.

**Fix.** With a setup, a check or a comparison of tables notes when each table of the database was made, and asks again afterwards. If a table is new, the try does not count. MySQL shows `information_schema` as it was in the snapshot, which makes the first answer exact, and so the second must come from another session. On 8.4.2, `create_time` changed with a swap and with `REBUILD PARTITION`.

**Rejected.** To lock every table with each snapshot would hold up the ledger's own changes of schema for the whole run. To compare `create_time` with the snapshot's time fails on MySQL, where a renamed table keeps its age.

**Open.** MariaDB shows its catalog as it is now, so a swap between the snapshot and the start of the check is not seen. Neither is a table that was made in the same second as the one that it replaces. An ingredient's statement does not have this guard.

**Test.** `LedgersOnServers.aCheckDoesNotCountIfItsTableIsSwappedWhileItWaits`, on both products.

**Cost.** Two small queries for each try.
