# Our time zone and found-rows flag made sound ledgers fail

- **Found by** a model tester of operations and own ledgers.
- **What happened.** A MySQL ledger with a stored `date(booked_at)` failed as `differing-table` on servers that were not in UTC. A MariaDB ledger that knows a retry by `ROW_COUNT() = 0` failed as `repeated-commit`.
- **Cause.** Every session was put in UTC, while a replica works a generated column out again in the server's zone. The driver also asks for found rows by default, so an update that changed nothing counted as one row.
- **Fix.** Sessions keep the server's time zone. The digests read a timestamp as a number, so members need not share a zone, and the two queries for objects' creation times name UTC themselves. The style `custom` gets the server's own count of changed rows.
- **Test.** `aLedgersSessionHasTheServersTimeZoneAndItsStylesCountOfRows` in `ReplicatedServers` failed before.
- **Cost.** None in speed. A ledger that counts on its own driver's found rows now sees changed rows, as it would with the server's client.
