# With no row history and own positions, a heartbeat was named

Found by a model developer. The simulation accepted any number that an entry called a copy's own. Held against that copy's true position, the number was the next heartbeat's.

**Cause.** A history that is worked out from reads has its sound commits at the end of the window. Only a member's slot was read again for the true position.
When the first member lacked the transfer, or was gone, the end of the window was named.

**Fix.** The slot is then read on the copies that show it, and the entry gives the number of one of those.

The same search took a receipt for new when its slot had been set back and was right again, and blamed the sound copies for lacking it (seed 235 of the bugs).
A transfer that was acknowledged before the window is no longer missing from it.

**Tests.** `FirstCommitSimulationTest.withNoRowHistoryACopysOwnNumberIsThatOfTheCommit`, `ReceiptSeenAgainTest`.
