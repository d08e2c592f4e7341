# With no tokens, a heartbeat that one member took alone was blamed on the others

The simulation found it, once a further call between auditors had redrawn its schedules. A member went back to a backup and acknowledged one heartbeat. The others never had that heartbeat, and were said to have lost it.

**Cause.** With no tokens this looks like a failover. The entry left the side open if the lone member had taken a transfer, but not if it had taken only heartbeats.

**Fix.** It now does so in both cases.

**Test.** `SoundCopiesSimulationTest.withNoTokensToShowWhoRestartedALossSaysThatEitherSideMayBeAtFault`, unchanged.

**Cost.** On a store with no `tail` token, a real failover that loses only heartbeats names both sides while the old primary still answers with them.
