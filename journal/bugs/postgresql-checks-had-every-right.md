# A check had all of its login's rights

**Found by** the model that built [the ledger's role](../postgresql-ledger-role.md), by reading. A superuser's check could reset statistics or promote a standby, and any login's could drop a slot.

**Cause.** A read-only transaction stops only writes to tables.

**Fix.** A superuser's checks run as a role with `BYPASSRLS`, `pg_read_all_data` and `pg_monitor`. `pg_read_all_data` alone needs no new role, but hides rows and statistics, and a check that finds no row passes. Slots and a login's own sessions are governed by no grant, so a check that names those functions is refused.

**Test.** Three in `OwnChecksTest`.

**Cost.** A superuser must grant restricted functions to `pg_monitor`. One more role stays until `clean`.
