# A plan's own checks

## The problem

A ledger's entries, keys and totals are in tables that the audit does not read. A function can lose an entry and leave every balance right.

## Running a query

The driver splits text at semicolons and takes `?` for a parameter, and `select 1; commit; delete ...` would leave a read-only transaction. Parsing SQL ourselves would be wrong somewhere.
So the text goes to the server as a value: PostgreSQL opens it as a cursor, and MariaDB prepares it. Both refuse more than one statement.
Planning folds constants, so `select 1/0` fails as a cursor opens though it can be prepared; that is a failed try, and no refusal.

A long query on a standby would stop its replay, and so the audit. It runs under the same older snapshot on the primary as the comparison of index and heap.

## Which commit

| option | why not |
|---|---|
| the commit of the earliest transfer that the rows name | A later `DELETE` of that transfer's entry gives the same rows, and is in no history that is read. |
| that commit as the lower bound | `select account, max(tx) ...` names a transfer after the cause. |
| run the check inside each transaction | It reads whole tables. |
| **bounds, and the named transfers with their versions** | |

The lower bound is the heartbeat in the last snapshot with no row, or the one before it on a primary. That heartbeat's floor is a fact, so a new leader has nearly the same. The upper bound is the next heartbeat after the one that
the failing snapshot shows, or the second next on a primary, which may show commits out of order. The newest position at the time of the answer was the first idea; a slow query or a lagging standby makes that far too late.

## One entry

A query is opaque, so it cannot go through the rules that follow money. Sightings are joined by check, or by copy and overlapping bounds. They are an effect of an entry whose balances went wrong
on those copies within those bounds, and the summary says that a second fault is not ruled out.
