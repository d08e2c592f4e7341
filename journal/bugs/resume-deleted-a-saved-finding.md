# A resumed campaign deleted a run that had found a violation

**Found** by a model tester of the operator's tools. It killed every process just after an auditor had saved a finding. `collect` of that run exited 1, but `--resume` deleted the folder, and the night passed. `status` of a killed campaign also said "none failed" beside a failed run.

**Cause.** Each command worked out a run's result from other files. A campaign read the report and looked for an evidence file, but the launcher writes both after the auditor has saved its facts. `status` read only the results' lines while `progress.json` was there.

**Fix.** `SavedRun` gives a run's report with every finding that its nodes have saved. A campaign, `--resume`, `status`, `collect`, `trend` and `shrink` all ask it, and it writes the report and the evidence that the launcher did not get to write. A run's folder is deleted only if it has no finding. If only the launcher was killed, the campaign ends the nodes before it reads their facts.

**Rejected.** Syncing the launcher's report sooner only narrows the window. Running `collect` on each such folder would make `status` write files.

**Test.** `SavedFindingsTest`.

**Cost.** The facts of a run that has no final pass or failure are read once more by each command.
