# A setup changed its login's password

**Found by** the model that [confined setups](../confining-a-mysql-setup.md), by reading.

**Cause.** No privilege governs a login's own password, and nothing rolls the change back.

**Fix.** A statement that says so is refused before any runs. After the setup, the run logs in afresh. If that fails, an older session puts the password back, and the setup is refused.

**Test.** Two in `LedgersOnServers`.

**Cost.** One more connection. A password that is changed indirectly is wrong until the setup ends.
