# A store that never came back was reported as recovered

- **Found by** a model tester who kept its own record of the clients.
- **What happened.** Every store node was killed for good, and the summary said "outage 11.6 s, recovery 11.6 s".
- **Cause.** The rate is followed only until the last transfer was sent. If that was in the fault's own tenth of a second, the rate never fell, and a rate that never fell counted as recovered.
- **Fix.** Only a rate that was seen for a second after the fault began counts as not having fallen.
- **Test.** `RecoveryTest.aStoreThatNeverCameBackHasNotRecovered` failed before.
