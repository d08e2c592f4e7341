# A wrong read waited in memory on a copy with no tokens

It was a known issue, from a model that had worked on the readers.

**Cause.** Answers waited for the copy's tokens even where the adapter has none, and changed balances and stale legs waited for two more heartbeats. None of that was saved.

**Fix.** Such answers are judged at once. What needs later heartbeats is saved as provisional: another node can clear it, but cannot prove it. The simulation then showed two more holes. A stale leg was never followed on a copy with old reads, and a reader's own pause counted as the copy's restart. Letting a failed call excuse what was saved was wrong too, as calls fail for a reader that is cut off. Only history clears it now.

**Test.** `ReadersTest`, `ChangeFileTest`, and `WrongAnswerSimulationTest`, which now has such copies.

**Cost.** If such a copy takes back commits that it has shown, the run can be inconclusive.
