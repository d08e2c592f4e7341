# A restart soon after a kill left the run's slot for ever

Recorded in the project's own manual. The guard waited 20 s before it dropped a killed run's slot, and a restart in that time ended the guard.

A slot that is always temporary would not survive the crashes that a run is there to test. So the guard parks it: once no session of the run is
left, it swaps the slot for a temporary copy, and swaps back if the run returns. A restart then leaves nothing.

The cost: a run that has lost all its connections to the primary, which then restarts with no failover, has lost its history, and is inconclusive.

That left a run that is killed while the server is down, or while the guard is gone or new. A slot that outlives a crash is permanent, and the server runs
nothing of ours after a restart, so someone must connect. The launcher's reaper now starts a process that waits up to an hour for each server, and keeps a guard
going until the slot is gone. It does not release the prefix: a fleet's other hosts, or a later run, may be using the slot, and the guard can tell.

A run that was interrupted, or ended, while a server was down only warned, as a launcher that ends by itself dismisses its reaper. It now starts that same process if a release has failed.

If the reaper dies too, as with its machine, nothing of the run is left to act. Only the server's `max_slot_wal_keep_size` bounds that slot, until `clean`.

Tests: `UpkeepTest.aRunThatIsAwayHasOnlyATemporarySlotAndLosesNothingIfItReturns` and `aRunThatGoesWhileItsGuardIsGoneLeavesNoSlot`; `PostgresGapIT.aRunThatEndsWhileItsServerIsDownLeavesNoSlot`.
