# `collect` passed a run whose launcher was killed

A model tester of the operator's tools killed a launcher during an undo command. The auditors' pass was on disk at once, the launcher's
reason only with the final report, and `collect` dropped `unfinished`.

A model reader suspected two more of the kind. Both were plain in the code: a rejoin kept only `fault-failed` of the earlier report and so
dropped `internal-error`, and a torn `report.json` lost every reason.

Now each reason is [written down and shared](../deeds.md) when it arises. `collect` works out what the faults still owe, and needs a launcher's
record that it finished. For a folder of an earlier release, a final report stands for that record.

Tests: `LeftoversIT.whatNobodyCouldEndIsToldAndCleanEndsItButCollectDoesNotPass`, `RejoinTest`, `LostHostIT`.
