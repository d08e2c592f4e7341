# A check had all of its login's rights

**Found by** the model that built [the ledger's role](../postgresql-ledger-role.md), by reading. A superuser's check could reset statistics or promote a standby, and any login's could drop a slot.

**Cause.** A read-only transaction stops only writes to tables.

**First fix,** since [replaced](../checks-run-as-the-role.md). The server's own parse trees say which functions a check calls, also in views, policies, operators and casts. If all are native and not volatile, it can change nothing, and runs as the login. Any other check is first run inside a `SECURITY DEFINER` function of the ledger's role, and only if the server denies it nothing does the login run it.

A check that caught the denial, or acted only on rows that the role does not see, then still acted. An earlier guard had refused it by name, so that was a regression. Two things now stand beside the try:

- Code that can catch a denial is tried again with `exit_on_error`, under which the server makes every error `FATAL`, which no handler sees. That takes a second session, since a sound check may catch a failed cast. At first the snapshot was ended as idle if that try took over 20 s.
- No code that the parse tree leads to may name a function that the login may call and the role may not. The server gives that list, but for the functions on slots and sessions, which have no grants. Comments, text that is not executed and `SECURITY DEFINER` functions are left out, as checks of health often suggest such a command.

**Open.** A call that is built at run time, and is made only for the login or after another caught error. The login's rows can be had only as the login, and no setting takes `REPLICATION` or a superuser's rights from a session. To refuse all dynamic SQL would refuse sound checks.

**What failed.**

| attempt | why |
|---|---|
| All of a superuser's checks as a role with `BYPASSRLS`, `pg_read_all_data` and `pg_monitor` | A model tester showed that `information_schema` hides constraints from that role, which failed a sound run and could pass a bad one. It also had no user mappings. |
| A list of bad functions, looked for in the text and in what that names | A name that was built at run time got past it. |
| Parse trees alone | A literal of an array of a domain runs its constraint as it is parsed, and `json_to_record` does so with no trace in the tree. Both dropped a slot in a real run. A check that names a type with such a constraint, or a table of one, is now confined before it is parsed. |
| The rows from the role, and a failure wherever row security or the server's views would show it less | That was another list. A model tester of it got false passes from a view on `current_user`, forced row security and `pg_stat_get_activity`. |
| The uncaught try in a parallel worker, whose `FATAL` reaches its leader as an error | Weighed by reading: before release 17 a worker can start no subtransaction, and so run no handler. |

**Test.** `OwnChecksTest`, from `theServerKeepsACheckFromActing` on.

**Cost.** A check that is not plain needs the role and runs twice, or three times if it catches errors, and a superuser must grant restricted functions to `pg_monitor`. Each check is run for up to a second before the load. A view that its owner replaces in mid-run is not looked at again.
