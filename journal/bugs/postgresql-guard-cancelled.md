# A cancelled guard left a killed run's slot for ever

Found by a model tester. A job that cancels long queries ended the loop that guards the slot. When the run was killed later, nothing dropped it.

The guard was started only when a feed opened, which may be minutes apart, or never again with the raw reader. The leader now looks for it each
second as it renews its pin. A guard that is cancelled after the kill takes [the parked slot](postgresql-slot-after-restart.md) with it.

Test: `UpkeepTest.aGuardThatIsEndedComesBackWithThePin`.
