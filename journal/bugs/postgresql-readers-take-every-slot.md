# A run could take all of a server's slots

**Found by** a model tester, once. A run held all 10, where the manual asks for 5.

**Cause.** Each auditor may keep eight feeds, each with a slot and a sender, and nothing counted them across processes.

**Fix.** Beyond the manual's four readers, a new one is closed unless it leaves two slots and two senders free. A second hold on the WAL leaves them too.

**Test.** `WalReadersTest.manyReadersLeaveSlotsToOthers`.

**Cost.** On a server with 10 slots, a search may wait for an idle feed to close.
