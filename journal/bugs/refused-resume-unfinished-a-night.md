# A `--resume` that was refused made a finished night inconclusive

**Found** by a model tester of the fixes to the operator's tools. It gave `--resume` for a night that had passed, with a `--compare` folder that was gone. The command exited 2, and `collect` then called the night unfinished.

**Cause.** [An earlier fix](resume-left-the-cluster-down.md) took up the old folder before the campaign was built, which is where many refusals come from. That also struck the verdict from the results' last line.

**Fix.** The old faults are still ended first, but the results are written again only once the campaign has been accepted.

**Test.** `SavedFindingsTest`.

**Cost.** None.
