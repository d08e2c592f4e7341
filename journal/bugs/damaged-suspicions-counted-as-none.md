# A damaged file of suspicions counted as empty

It was a known issue, from a model that had worked on the readers.

**Cause.** Any error in reading `suspicions.json` or `changes.jsonl` was only logged.

**Fix.** The file stands for a suspicion that nothing clears. Half a last line of `changes.jsonl` is still what a killed process leaves.

**Test.** `SuspicionFileTest`, `ChangeFileTest`.

**Cost.** A machine that loses power can leave such a file, and the run is then inconclusive.
