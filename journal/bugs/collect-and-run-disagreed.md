# `collect` gave another verdict than `run`

**Found by** model testers of the verdict and of the operator's tools. It passed an interrupted run, exited 0 with its report unwritten, and called a violation inconclusive once the facts were cut.

**Cause.** Each command put its reasons together by itself. An interrupted launcher still recorded that it had finished, and `collect` let the proof discharge the interrupt.

**Fix.** Both end in `RunVerdict`. A launcher that gave up has not finished, and only another that did makes up for it. Violations whose facts are lost are taken from the report.

**Test.** `OneVerdictIT`.

**Cost.** None.
