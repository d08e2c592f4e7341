# Figures that claimed too much

Recorded in the project's own journal and manual.

**Mended.** A report that named commit 7,338 counted 8,010 transfers as verified. Only `verified_through` was withdrawn when a late reply or a loss convicted what had passed. The count now goes with it.
`LossSchedule` requires that no more are verified than the store still has. `checked_through` says how far the checks got, whatever they found, and stays.

**Mended.** A volume that is rolled back whole looks sound to its log node, so a loss was called exact and was too low. A count is now exact only if the writer has vouched for each stream's end: to two nodes
since they started, with an end record, or with its file of replies. `UnseenRollbackTest` shows it.

If the writer's volume goes back with them, under a running kernel, its file vouches falsely. The leader's last count of the log shows that, unless they went back to after it, which is under half a second.
Then every disk and every survivor is as after a plain kill of those nodes at that moment, so nobody can know. The other choice is to call no loss exact after such a kill. That was not built: an inexact count also costs the loss its commit, so every plain kill of the harness beside a restore would get only bounds. One test in `UnseenRollbackTest` shows the false "exact", and is expected to fail.

**Mended.** `history` listed a lost commit as aborted where its reply was destroyed. A transfer that was settled as aborted is now `unknown` there while its reply is missing with no excuse,
or if its stream's records went back. `LogHistoryTest` shows both. For the load time, see [time with no leader](time-with-no-leader.md).

**Open.** The longest time unread is an upper bound. Sweeps that only a wiped reader knew of are lost, and a gap that one record has closed still counts when another fills it.
An exact figure needs every gap of the night in the facts. No fix was tried. `ReadingTest.theLongestTimeUnreadIsThatOfAllRecordsTogether` is expected to fail.
