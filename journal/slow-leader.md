# A leader behind a slow link lists pauses that did not happen

**Open.** A model tester of the core delayed the leader's messages by 500 ms. The report listed 18 s of `store-unavailable` pauses on a well store, over twice the planned transfers committed,
and `per_second` was over twice the real rate. No verdict was wrong.

By the tester's reading, a heartbeat then takes 2 s, and the store counts as reached for 2.5 s from its start. So the leader's claim flaps. Each true claim keeps the others from taking over.
Between two it counts a pause, while the workers get no order and run on under their lease.

No fix was tried. Counting from the answer only moves the band of delays in which the claim flaps. The leader has to lose the lead to a node that reaches the store sooner.

Test: `SlowLeaderSimulationTest`, expected to fail.
