# A leg that a ledger's trigger swallowed passed for a conflict

- **Found by** a model tester of the fixes to the SQL stores.
- **What happened.** On MariaDB and MySQL, a trigger silently kept the old balance when a frozen account was credited. The run passed, and counted those transfers as aborted.
- **Cause.** [An earlier fix](sessions-changed-a-ledger.md) made every session of a plan with a setup count changed rows. The writer takes a count of 0 to mean that its condition did not match, so it rolled the faulty transfer back.
- **Fix.** Only the style `custom` counts changed rows, since there the ledger updates the balances.
- **What was rejected.** A locking read after a count of 0 could meet a balance that has come back to the expected value, and would then commit a transfer without its leg.
- **Test.** `aLedgersSessionHasTheServersTimeZoneAndItsStylesCountOfRows` in `ReplicatedServers`.
- **Cost.** None in speed. In the other styles, a trigger's own `ROW_COUNT()` counts matched rows, as it does under the driver's default.
