# A check had all of its login's rights

**Found by** the model that built [the ledger's role](../postgresql-ledger-role.md), by reading. A superuser's check could reset statistics or promote a standby, and any login's could drop a slot.

**Cause.** A read-only transaction stops only writes to tables.

**Fix.** The server's own parse trees say which functions a check calls, also in views, policies, operators and casts. If all are native and not volatile, it can change nothing, and runs as the login. Any other check runs inside a `SECURITY DEFINER` function of the ledger's role.
A cursor runs with the rights of whoever fetches from it, so that function fetches the rows itself.

**What failed.**

| attempt | why |
|---|---|
| All of a superuser's checks as a role with `BYPASSRLS`, `pg_read_all_data` and `pg_monitor` | A model tester showed that `information_schema` hides constraints from that role, which failed a sound run and could pass a bad one. It also had no user mappings. Plain checks now keep the login, and a confined one fails if it would be shown less. |
| A list of bad functions, looked for in the text and in what that names | A name that was built at run time got past it. |
| Parse trees alone | A literal of an array of a domain runs its constraint as it is parsed, and `json_to_record` does so with no trace in the tree. Both dropped a slot in a real run. A check that names a type with such a constraint, or a table of one, is now confined before it is parsed. |
| A try as the role, and then the answer as the login (not built) | The role sees no other session's state, so a check that ends idle sessions passes its try. |

**Test.** `OwnChecksTest`, from `theServerKeepsACheckFromActing` on.

**Cost.** A check that is not plain needs the role, and a superuser must grant restricted functions to `pg_monitor`. Each check is run for up to a second before the load. A view that its owner replaces in mid-run is not looked at again.
