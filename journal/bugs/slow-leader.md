# A leader behind a slow link listed pauses that did not happen

**Found by** a model tester of the core, who delayed the leader's messages by 500 ms. The report listed 18 s of `store-unavailable` pauses on a well store, over twice the planned transfers committed,
and `per_second` was over twice the real rate. No verdict was wrong.

**Cause.** A heartbeat then takes 2 s, and the store counts as reached for 2.5 s from its start. So the leader's claim flapped. Each true claim kept the others from taking over.
Between two it counted a pause, while the workers got no order and ran on under their lease.

**Fix.** Time in which workers tell of commits is no `store-unavailable` pause. And a leader that has lost the store, and reached it only slowly since, says so. A node whose own writes are prompt then takes over.
One that faltered as leader does not do so for a minute, or nodes that are slow only while they lead would take turns.

**Not taken.** Counting from the answer only moves the band of delays in which the claim flaps. Giving up the claim would stop the load where every candidate is slow.

**What is left.** If every candidate is that slow, and no transfer commits for 1.5 s because the rate is so low, that time can still count as a pause.

**Tests.** `SlowLeaderSimulationTest`.
