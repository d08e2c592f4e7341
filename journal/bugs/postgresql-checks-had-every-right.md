# A check had all of its login's rights

**Found by** the model that built [the ledger's role](../postgresql-ledger-role.md), by reading. A superuser's check could reset statistics or promote a standby, and any login's could drop a slot.

**Cause.** A read-only transaction stops only writes to tables.

**Fix.** A check is refused if it calls a function on slots or sessions, also through functions and views. So is a superuser's that calls a volatile native function which the server keeps from `pg_monitor`. A name that is built at run time is not seen.

The first fix ran a superuser's checks as a role with `BYPASSRLS`, `pg_read_all_data` and `pg_monitor`. A model tester of it showed that `information_schema` hides constraints from that role, which failed a sound run and could pass a bad one. It also had no user mappings. That role is gone.

**Test.** Four in `OwnChecksTest`.

**Cost.** A superuser must grant restricted functions to `pg_monitor`.
