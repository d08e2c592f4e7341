# `history` was short, and did not say so

Found by a model tester of the operator's tools. With a bit flipped in each log node's segment, or after the whole harness had gone back,
it printed a fifth of the run and no warning. Its only sign of a gap was a closure, and those lay behind the damage.

It now compares its counts with the report's, which it reads first. That also covers the aborted transfers that are left out when only one
folder has a stream's tail. Without a final report it names each damaged folder.

The project's own promise check had recorded that a lost commit is listed as aborted where its reply was destroyed. Nothing can tell the
two apart, so `history` now says how many aborts are in that doubt. Commits that a worker handed in from beyond the log's records were
left out, and are now listed.

Tests: `HistoryGapsTest`, `LogHistoryTest.tellsDamageFromATornTail` and `doubtsAnAbortWithNoReplyAndListsCommitsThatOnlyAWorkerKnows`.
