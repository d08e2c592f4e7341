# Of members restored to different ages, only the oldest were blamed

**Found by** a model that read the known issues.

**How it showed.** Every copy went back, and two members further than the rest. The entry named those two, and the others' loss had none.

**Cause.** A member that has gone back may acknowledge transfers alone, so the others' loss counted only if that member lacked the transfer in a read that showed a new heartbeat. Such a member shows none.

**Fix.** Once the log is closed, any read of its slot will do. If the store goes on from the older backup, a member with the newer one is still not blamed.

**Test.** `MixedBackupsSimulationTest`, `LapseRuleTest`. **Cost.** None.
