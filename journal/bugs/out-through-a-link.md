# `--out link/../night` wrote over an earlier run's report

**Found by** a model tester of the operator's tools. A failed run's folder then said PASS beside its evidence.

**Cause.** The folder was claimed under the path's text with `..` struck out, and the report was written to the path as the kernel reads it, through the link.

**Fix.** Every path on the command line, and every path in a plan, is read once as the kernel would read it (`GivenPath`). Normalising the report's path as well would have been one line, but would name another folder than `ls` does.

**Test.** `RunIT.aBadPlanOrAUsedFolderStartsNothing`.
