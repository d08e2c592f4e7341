# Running a team's own ledger

## The problem

A team's money moves through its own tables, function and pooler. The adapters knew three fixed tables, tuned their sessions with start-up options
that PgBouncer refuses, and told their own rows from anyone else's by the shape of those tables.

## Sending a payment

| option | what speaks against it | |
|---|---|---|
| `BEGIN`, receipt, call and `COMMIT` as statements | four passes through a pooler, and row locks held across the network; a pool of statements refuses it | used on MariaDB, whose transfers were sent so already |
| eight payments in one call of the procedure, as for plain tables | a ledger may refuse by an error, such as a `CHECK` on the balance, and each error leaves eight outcomes unknown | used under a backlog, after 1,000 payments with no error |
| the same, with each call in an exception block | gives every payment a subtransaction that the team's own clients do not have | not built |
| one payment in one call | a round trip each | used otherwise |

A lone transaction commits only as the call ends, so an error of the server's means that it did not commit. The classes 08, 53, 57, 58 and XX stay unknown: a pooler or a shutdown can send them after a commit.
The procedure sets the search path, the lock timeout and the isolation level for each transaction. The function is planned with the server's own settings, as `enable_seqscan = off` would change its plans.

A commit that comes with a warning counts as unknown, because a cancelled wait for a standby is only a warning. A function's `RAISE WARNING` would have made every payment unknown, so those are told apart by the routine that the server names.

## Removing what a setup made

| option | what speaks against it |
|---|---|
| `DROP SCHEMA … CASCADE` | takes along views and tables that others added, and misses extensions and further schemas |
| a list of names | drops a table that someone made later under the same name. MariaDB has nothing better, and uses it |
| a list of OIDs with their names, from the catalog rows that the setup's transaction wrote | chosen on PostgreSQL |

`public` must be on the search path, for extensions. So the usual first line `DROP TABLE IF EXISTS account` would find a real `public.account`.
The transaction's own locks show that, and it is rolled back. The same look after one trial payment finds a function that writes outside the run.

A throwaway cluster runs the setup as it forms, not at the claim: `pgoutput` cannot decode from before its publication was made, and the slots are copied to the standbys at the start.
Its subscriber gets a plain table with the further columns as text. Running the setup there too would run a user's script as the superuser.

## Speed

`tools/bench/ledger.py` on 32 cores, in payments committed a second. Single runs on several machines, of 20 s with the warm-up unless stated; pgbench's last 5 to 20 s, and have 128 clients.

| step | through PgBouncer | with no pooler |
|---|---|---|
| pgbench | 11,938 to 12,599 | 18,513 |
| one payment in a call | 6,187 | |
| with 128 connections from the start, on a host short of CPU; not kept | 5,171 | |
| PgBouncer is shown the date style once | 8,232 | 15,621 |
| that, with `batch = 4` | 12,474 | |
| that, with up to eight under a backlog, for 40 s | 13,295 | not measured |

PgBouncer first spent 140 µs on each of our payments, and 80 on pgbench's. The driver asks for `DateStyle=ISO`, and the server says `ISO, MDY`.
The likely cause is that PgBouncer then sets it again before every transaction. Changing it inside one transaction, as a connection opens, brought the cost down to about 80 µs.

## Wrong guesses

- Publishing through the root does not hide partitions: `pgoutput` still describes each one, and the reader took that for a foreign table.
- The trial payment first had no time limit, and a function that slept held the claim's slot up for good.
- On MariaDB the answer of `transfer` was first not read at all, and the example passed until a repeat overtook its original. Its test now has a function that returns false.
