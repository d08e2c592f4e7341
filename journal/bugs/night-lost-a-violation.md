# A night lost a violation

**Found** by a model tester of the operator's tools, in two ways. `collect` exited 0 for a part that had run out of time, and whose failed last line was cut. And a campaign that got SIGTERM dropped the failure of its current run.

**Cause.** `results.jsonl` was the only record of a night. It was never synced, nothing marked its end, and a run got its line only by ending normally.

**Fix.** Lines are synced, and the last is marked when the campaign ends; a part with no such mark is unfinished. `UnlistedRuns` reads the folders of runs that have no line, and a violation there counts: in `collect`, in `trend`, and in a campaign that is told to stop, which then exits 1. A run's line also heeds its exit status, if its report could not be written.

**Test.** `CampaignPartsTest`, `HuntIT`.
