# A PostgreSQL check runs only as the ledger's role

## The problem

A check's rows came from the login, which may drop any replication slot. [Three guards](bugs/postgresql-checks-had-every-right.md) tried to prove beforehand that a check would not act: a test of its parse trees, a trial as the ledger's role, and a list of functions that it could not name.
A function that acted only for the login got past all three. Then a model tester dropped a slot through `crosstab`, which is native and `STABLE`, and runs the query that it is given. So "native and not volatile" does not mean harmless. A test written for this change found a third way: a plain check that reads a table whose index calls a function that is wrongly `IMMUTABLE`.

## Options

Only the last was built. The others were weighed by reading.

| option | why not, or why |
|---|---|
| Run plain checks as the login, and refuse the others unless they call `SECURITY DEFINER` functions | It keeps the definition of "plain", which `crosstab` and the index both broke, with its parse trees and its search for domains. It also refuses `bt_index_check`, which the manual recommends. |
| Run as the login what calls only the server's own functions, and the rest as the role | It keeps the same code, and the index still gets past it. One added `random()` would change which rows a check sees. |
| Make the role a member of the login, so that it sees the same rows | Membership cannot go both ways, and a member of a superuser may call the functions that the superuser owns. `current_user` would still differ. |
| **Run every check inside one `SECURITY DEFINER` function of the role** | The server decides, and no list of harmless functions is left. A check runs once, where it ran up to three times. |

## What it costs

This option had been rejected once, because a role that sees fewer rows makes a check pass. That risk is now met by refusing:

- The function turns `row_security` off, so the server raises an error where a policy would hide rows.
- The server parses the check into a function's body, which is rolled back. That tree leads to every view, function, operator and default argument that runs with the reader's rights. A function is taken only if the catalog shows that it treats all readers alike. Code that the server has no tree of, such as PL/pgSQL, is refused unread, unless it is a definer.

Three earlier ideas for the second point failed:

| idea | why it failed |
|---|---|
| Look at the locks that a check holds | They cannot tell a view that is read directly from one that a definer reads, so the user would have had no way out. |
| Search the check's plan for words such as `CURRENT_USER` | A plan leaves out the queries of a function that is not inlined, and also `VALUES` lists and `LIMIT`. A PL/pgSQL check that went through `information_schema.tables` skipped a table, and passed. |
| Search the source of those functions too | It missed a bare `user`, and names that a function builds as it runs. No list of words can end that. |

`debug_print_plan` would show every query that a function runs, but it also writes them all to the server's log. The price of the chosen way is that a harmless PL/pgSQL helper must be declared `SECURITY DEFINER`, and that a rare function of the server's, such as `version()`, is refused too. Both are refusals that name the function, where a gap in a list of words was a false pass.

A login with no second role, which could run plain checks, must now be given one.

A cursor cannot leave the function, since it would then run with its reader's rights, and the function cannot declare columns that it does not know. JSON would change values, such as `t` to `true`. So it splits the text of each row, which holds each value as a client would get it.

## The run's own reads

The login still reads the run's three tables, and the planner folds the functions in their indexes and constraints. A setup's own functions were [made definers](bugs/postgresql-planner-ran-a-setups-function.md) already. A table that calls any other function of a user's is now refused when the run starts. To read through the role would put a function call around every read of the audit, and followers have no such role.

The rehearsal had a fault of the same kind. To learn what `transfer` returns, it let the login plan a call. The planner inlines a function in `LANGUAGE sql`, there with no search path, so a sound ledger was refused. The call now stands in a branch that the planner drops unread.

## Corruption

`bt_index_check` reports damage by raising an error, which counted as no answer, so the run was inconclusive. The states `XX001` and `XX002`, and MySQL's errors 1712 and 1877, are now the check's one row. The audit needed no change.
