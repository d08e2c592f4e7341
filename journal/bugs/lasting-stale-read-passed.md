# A stale read that never healed passed

Found by a model tester of the verdict. A store that promised fresh reads hid one receipt for good. The worker saw that dozens of times and the run passed, while the same fault for one second failed it.

**Cause.** A read was filed only once a later one contradicted it. The close never asked workers about their open questions, and a question was dropped after a minute. So was every one beyond eight at a time.

**Fix.** Each is a saved [suspicion](../suspicions.md), which is asked about without end and bars a pass while it is open. The run is inconclusive, and not failed: no answer of the store contradicts the read.

**Test.** `SuspectsTest`, `ClosingTest.aSuspicionThatItLeftOpenDoes`.

**Cost.** Such a run waits `max_pause` at its close.
