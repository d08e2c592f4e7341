# A check had all of its login's rights

**Found by** the model that built [the ledger's role](../postgresql-ledger-role.md), by reading. A superuser's check could reset statistics or promote a standby, and any login's could drop a slot.

**Cause.** A read-only transaction stops only writes to tables.

**Fix.** The server's own parse trees say which functions a check calls, also in views, policies, operators and casts. If all are native and not volatile, it can change nothing, and runs as the login. Any other check is first run inside a `SECURITY DEFINER` function of the ledger's role, and only if the server denies it nothing does the login run it.

**Open.** A check that catches the denial, or acts only on rows that the role does not see, still acts. That was preferred to a false pass.

**What failed.**

| attempt | why |
|---|---|
| All of a superuser's checks as a role with `BYPASSRLS`, `pg_read_all_data` and `pg_monitor` | A model tester showed that `information_schema` hides constraints from that role, which failed a sound run and could pass a bad one. It also had no user mappings. |
| A list of bad functions, looked for in the text and in what that names | A name that was built at run time got past it. |
| Parse trees alone | A literal of an array of a domain runs its constraint as it is parsed, and `json_to_record` does so with no trace in the tree. Both dropped a slot in a real run. A check that names a type with such a constraint, or a table of one, is now confined before it is parsed. |
| The rows from the role, and a failure wherever row security or the server's views would show it less | That was another list. A model tester of it got false passes from a view on `current_user`, forced row security and `pg_stat_get_activity`. |

**Test.** `OwnChecksTest`, from `theServerKeepsACheckFromActing` on.

**Cost.** A check that is not plain needs the role and runs twice, and a superuser must grant restricted functions to `pg_monitor`. Each check is run for up to a second before the load. A view that its owner replaces in mid-run is not looked at again.
