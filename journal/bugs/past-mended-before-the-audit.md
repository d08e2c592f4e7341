# A copy mended its past before the audit read it

Found by a model tester of the core. A replica lacked a transfer for 3 s, in rows and history, and then filled it in at its old version. With a paused lead auditor or `audit_delay`, the run passed.

**Cause.** Readers left a commit that was wrong in history to the audit, which lists history again. Nothing compared the two lists, and a skipped commit does not even look wrong to a reader.

**Fix.** Readers fingerprint what they list from heartbeat to heartbeat, while the copy's tokens stay the same. The audit compares that with its own tallies, and a difference bars a pass. Listing everything a third time after the audit was rejected, as the pin has moved by then.

**Test.** `MendedPastSimulationTest`.

**Cost.** Readers hash each change, and ask for the tokens at each heartbeat.
