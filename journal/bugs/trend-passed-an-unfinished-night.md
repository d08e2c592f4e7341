# `trend` called an unfinished night a pass, and refused every night after an empty one

**Found** by two model testers, with the steps of the GitLab example.

**Cause.** `trend` had a verdict of its own, the worst of the runs'. It knew nothing of a missing part, a kill or a missing election, and the manual says to keep only `results.jsonl`, which did not tell either.

**Fix.** With a whole folder, `trend` calls what `collect` calls. The last line of the results carries the campaign's verdict, for when only they are kept. A night with no run is inconclusive. The page is green only if the last night passed.

**Rejected.** A closing line of its own: readers of the file take each line for a run.

**Test.** `CampaignPartsTest.trendAgreesWithCollectThoughOnlyTheResultsAreKept`.
