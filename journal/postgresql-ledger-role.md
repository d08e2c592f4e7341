# PostgreSQL itself confines a setup and its ledger

A setup ran with the login's rights, often a superuser's. It was guarded by a comparison of some catalogs and by one trial payment. Testers [changed a real type](bugs/postgresql-setup-alters-a-type.md) and [filled a real outbox](bugs/postgresql-ledger-fills-an-outbox.md). The server already knows who may change what, so the user's code now runs as a role that owns nothing else.

## Options

These were weighed by reading; only the last was built.

- **A second login.** Nothing can switch back from it. But `pg_hba.conf` and a pooler's list of users would both have to know it.
- **`SET LOCAL ROLE`.** It works through poolers, but `RESET ROLE` undoes it, and migrations do say that.
- **`SECURITY DEFINER` functions of the role.** The server refuses any change of role inside them. One runs each statement of the setup, one opens accounts, and one takes a transfer's steps. The procedure that commits cannot be one, so it calls the last. Each ends with `SET CONSTRAINTS ALL IMMEDIATE`, or deferred triggers would fire outside it. `COPY FROM STDIN` cannot run in a function, and has only `SET LOCAL ROLE`.

## Which role

The manual's login may not make roles, and to ask for `CREATEROLE` would give it more power than it takes away. At first a login that owned nothing of the user's was the role itself. But it keeps `REPLICATION`, and [could drop a slot](bugs/postgresql-setup-drops-a-slot.md). So an administrator now makes one role, with a fixed name, for all of its runs.

## What no role prevents

Nobody can be denied what `PUBLIC` has, and every function is executable by `PUBLIC` at first. To refuse each database with a `SECURITY DEFINER` function would refuse most real ones. So the old comparison stays behind the role, for the setup. For the ledger, each transaction reads its own locks, but only if such a right existed at the start.

## Checks

At first their rows came from the login, since another role may be shown fewer. They now [run only as the role](checks-run-as-the-role.md).

## Repeats at repeatable read

On MySQL, a stale look at the original's receipt rolled double payments back. PostgreSQL has the same look, but the second payment updates a row that the original changed after its snapshot, and so fails for any client first. `OwnLedgerTest` shows both levels.
