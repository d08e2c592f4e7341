# Sound members were blamed for another's unlogged heartbeat

**Found by** a model that read the journal and the limits in the manual.

**How it showed.** One member acknowledged a heartbeat without logging it, and left. The others had `lost-history`.

**Cause.** Every copy that lacked the heartbeat was blamed, though none was known to have been given it.

**Fix.** If only heartbeats are gone, no history listed the last of them, and a member is away, the entry blames no copy.

**Test.** `UnlistedHeartbeatSimulationTest`.

**Cost.** A failover that loses only such heartbeats, and whose old primary stays away, names no copy either. It looks the same.
