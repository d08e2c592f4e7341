# Saved logs named a wrong commit, or none

**Found by** a model tester of [the reading of old logs](../naming-an-unread-commit.md), before its release.

| how it showed | cause | fix |
|---|---|---|
| With last night's WAL in `old_logs`, a later LSN was named. | New clusters share timelines, file numbers and LSNs, and runs share the ids of transfers. | A file counts only if it has the very record that ended the primary's last transaction before the fork. The cluster's id would not do, as two copies of one image share it. |
| With last night's binlog there, MariaDB named nothing. | Its GTIDs repeat too, and a heartbeat was known by its GTID alone. | Its text must match as well. |
| With a setup whose id and balance have one type, nothing was named. | The live member was asked for alterations at the saved file's offset, which failed. | A saved file is read with the columns in their present order. |

**Tests.** `AbandonedWalTest` and `FailoverTest` for the first two. The third was tried only with the tester's script.
