# A sound MySQL group failed when a member rejoined, or when it was renamed

**Found** by a model tester who staged public reports on real servers. With the default blocks of GTIDs, the old primary rejoined soon after a failover, and was accused of a `missing-commit`. A group that was formed again under another name got `misplaced-commit`.

**Cause.** When a member joins, the group deals its blocks out again, so one primary goes from 1000189 back to 195. The sorter kept all commits in one map, and preferred the number that followed the last. A reader that met both blocks within 2 s put 195 first, and a slower one did not. The sorter also knew only the name that the group had when its feed was opened, and counted other origins in the binlog's order, which differs between members.

**Fix.** `GroupSorter` keeps a queue of blocks, in the order in which the binlog first shows them, and sorts only within one. Each origin has a sorter of its own. A commit of another origin releases those that wait only for time, so its place does not depend on how fast the binlog is read.

**Rejected.** To wait without end for a gap in any origin would hang at a GTID that somebody set by hand. Only the group's present name gets that patience, and a feed asks for the name whenever it meets a new origin. An earlier name's commits are all in the binlog already, so its gaps close at once.

**Tests.** Four cases in `GtidOrderTest`: lower numbers for one primary, a new name, an old name, and another origin within a new block.

**Cost.** On a group, each question for a member's newest version also asks for the group's name.
