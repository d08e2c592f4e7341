# A cut of a third cost a fleet most of its rate, and was reported as time unread

A model's run on 300 machines found it. The rate fell to 7%, the load was extended by most of a minute, and each copy was said to have gone unread for 28 s.

**Cause.** Lost auditors' work piled up on their neighbours, and readers that came back took the cut for a backlog that nobody had read.

**Fix, cost and what failed.** See [the rate while a third is cut off](../rate-under-a-cut.md).

**Tests.** `CutReadersSimulationTest`, `DispatcherTest.noAuditorOfAFleetGetsTwoHistoriesWhileAThirdAreAway`, and two of `ReadPaceTest`.
