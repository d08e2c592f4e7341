# `clean` said that nothing was left, and a login, role or schema stayed

**Found by** model testers of confined setups. Their notes gave no steps, so each case was searched for again on real servers.

**MySQL and MariaDB.** A killed setup's locked login was known only from the list in the run's database. It stayed if the setup had dropped that list, or if its member had `super_read_only` by then: the list went, and no later `clean` knew of it. A plain kill, the first guess, left nothing.

**PostgreSQL.** Two logins ran a plan with a check that is not plain. The second's default privileges kept the schema, and the first may drop neither those nor the second's role. The table of markers went, and with no mark no later `clean` did anything. With a setup, eight orders of logins left nothing: the second is refused, or removes all.

**Cause.** `clean` went by its own notes, and never asked the server what was left.

**Fix.** The login, the role and the schema have fixed names, so `clean` looks for them whether or not its notes are there. It drops what it may, and names the rest. A login that is still a definer stays, since `mysqldump` fails at a view with none. Only a session that may read `mysql` is shown other logins; for any other, the list is still all that there is.

The first fix also took the standing role's grants from a schema that no run had used. A model tester of it found that; with no mark, only an empty schema that a run made now loses them (`cleanTakesNoGrantFromASchemaThatNoRunHad`).

A login that meets another's tables is told whose they are.

A `NOINHERIT` member of the ledger's role was told to make that role. It is now given the statement that it needs. From release 16, a login that makes the role grants it `WITH INHERIT TRUE`. `SET ROLE` would not be enough, as the login must read and publish the role's tables.

**Tests.** `LedgersOnServers.aLoginThatNoListNamesAnyMoreIsReportedAndRemoved`, and in `LedgerRoleTest`, `whatOneLoginCannotRemoveIsNamedAndGoesWithTheOthersClean` and `aLoginThatDoesNotInheritIsToldSo`.

**Cost.** A few more queries in `clean`.
