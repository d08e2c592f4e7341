# What a killed setup was making stayed

**Found by** the model that [confined setups](../confining-a-mysql-setup.md), by reading. The next run was refused for it as foreign data.

**Cause.** Objects were listed after their statement, and those of a `CALL` or `RENAME` only at the next `CREATE`.

**Fix.** Before such a statement, the list gets the names that it may make, and the time. What has one of those names and was made within a minute is the setup's. The time alone would take a table that the user made just after the kill.

**Test.** `LedgersOnServers.whatASetupWasMakingWhenItsRunWasKilledGoes`.

**Cost.** Two more small writes for each object of a setup.
