# `clean` and `doctor` dropped other people's data on MariaDB

Found by a model tester of Galera. A table made with `CREATE TABLE saved LIKE account` went with the database. So did routines and events,
under the manual's grants. Reading the code showed that rows which a user had added to a finished run's tables went too.

`LIKE` copies a table's comment, and the comment was taken for ownership. A login with no privilege on routines is shown none, and may still drop their database.

`Contents` now judges each table on every node: by a comment that holds its own name, and by its rows, columns and triggers. The database goes only if the login
is shown to see routines and events, which takes two more privileges. Without them an empty database stays. The server's `Com_create_*` counters could
stand in for those, and were rejected: they miss a restore of `mysql.proc`, and a wrong guess costs data.

Tests: `GaleraNeighboursIT`, the three on `remove`.
