# `collect` met `max_p99` without the slowest host's records

**Found** by a model tester of the operator's tools, on a fleet with PostgreSQL. With all folders the 99th percentile was 4 s; without one it was 170 ms, and the records counted as whole.

**Cause.** Records were whole if they held 99% of the commits. The slower a worker node, the fewer commits it has. A folder that was given twice also counted twice.

**Fix.** `WorkerFiles.collected` wants a file of every worker node, and takes a copy once.

**Test.** `WorkerFilesTest`, `RecoveryTest.aWorkerWithNoRecordsMeetsNoObjectiveHoweverFewItsCommits`.
