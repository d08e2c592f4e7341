# A wrong balance that came late was not judged

It was a known issue, from a model that had worked on the readers.

**Cause.** The leader kept 80 verified windows, and a new one none. It could not tell a repeat from a change that nobody had judged, so it dropped both.

**Fix.** Changes are numbered, and the facts say which were judged. A leader keeps 32 MiB of windows, and the facts about a minute of balances. A change that is beyond both, and was never judged, bars a pass. Handing on only four seconds made a sound simulation inconclusive, when a paused leader came back with its last reads. Adding borrowers to the simulation showed that their balances were not judged at all; they now are.

**Test.** `LateBalanceChangeTest`, `ChangeFileTest`, `WrongAnswerSimulationTest`.

**Cost.** Up to 200 KB in the facts, on stores with no old reads.
