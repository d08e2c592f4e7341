# A close that stood still waited ten times `max_pause`

**Found by** a model tester of the core.

**How it showed.** Two nodes of one log group and a worker node were killed for good, with `pass.max_pause` at 20 s. The run could not pass, and its close stood still for 200 s.

**Cause.** The close took any change in a sum of counters for headway, also a counter that went back, or that a new leader began again. Only the limit on the whole close ended it.

**Fix.** [The close is a finite list of work](../a-finite-close.md), and only an item that gets further than it ever was is progress. The limit on the whole close is gone. A campaign and a launcher now take their last guard from one place, `StallLimit`.

**Test.** `LateVerdictSimulationTest.aCloseThatStandsStillEndsAfterMaxPause` was a known issue, and passes. `ReplacedLeadersSimulationTest` has the same with a leader that is replaced every 5 s, and `ClosingTest` has each rule. On real processes, that close now ends after 31 s.

**Cost.** The list is about a kilobyte of facts. A sound run whose leader changes twice during one item that takes longer than `max_pause` is now inconclusive. A campaign waits two minutes longer for a run that hangs.
