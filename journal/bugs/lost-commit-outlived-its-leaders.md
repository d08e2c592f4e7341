# A lost commit went unreported while the lead auditor kept dying

**Found by** a model tester of the limits.

**How it showed.** Under the full load, whoever led was killed every 2 to 4 s. A lost commit was reported only when the kills had stopped, and the load went on meanwhile.

**Cause.** Everything began again with each leader.

- A transfer that the ledger check or a worker missed was known only to that leader.
- The periods of snapshots and checkpoints began at the takeover. A leader that lasted under 2 s never ordered one, so the progress could never move, and no work could be saved.
- The takeover and the settling in took 1.8 s of every term.
- The brakes on the load measured the audit's lag from the takeover.

**Fix.**

- Overdue transfers are a fact. A new leader reads their slots at once, before its audit has begun.
- The verified heartbeat keeps its real age, and the periods go by that.
- For 6 s after a takeover, a leader that refuses calls is replaced after half a second. In a small run, a leader that inherits a backlog settles in for 0.1 s.
- A leader that inherits over 15 s of unchecked windows orders no load until it has caught up, or has led for 5 s.
- During that pause the workers read their slots back, so they find a lost commit with no help from the audit.

**What failed.** The first two changes were enough in the simulation. On four cores of a machine that was four times overloaded, leaders lasted for half a second at most and read nothing, and the bug still went unreported. That led to the other two. The quick takeover at first went only by a node's own memory, so restarted auditors did not use it, and stand-ins led in 45 of 70 schedules.

The pause alone made one run worse. A worker notices a lost commit when it uses the slot again, and a paused worker does not. That run reported the bug after 31 s. We did not keep its logs, so this cause is likely and not proven. In another run the pause lasted for over three minutes, because only a leader that had led for 2 s listed a pause. The leader that orders this one now lists it at once (`LoadTimerTest`).

**Test.** `LateVerdictSimulationTest.aLostCommitIsReportedInTimeThoughTheLeadAuditorKeepsDying` was a known issue, and passes. See also `ReplacedLeadersSimulationTest`, `SettlingInTest`, `WorkersTest` and `ElectionTest`.

**Cost.** If no leader can catch up within its term, the load stays paused, and the run is inconclusive after `max_pause`. It used to go on unchecked.
