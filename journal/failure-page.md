# The page of a failure

**Problem.** Three failing campaign runs were read cold, by a model that had not seen their plans. Each page led to the unsafe setting. But:

| store | what the page said | what had happened |
|---|---|---|
| MongoDB | "lost 0 transfers", two 19-digit versions, and "last fault: kill, 0.1 s before the alarm" | A heartbeat was lost 27 s earlier, when the primary was cut off. The kill was innocent, and no log line was from that time. |
| PostgreSQL | "lost at least 0 transfers", with bounds that were no LSNs | A failover dropped a heartbeat. |
| etcd | no time, no leader and no log line | The commit was older than the launcher's first reading, and the members logged only errors. |

**The alarm is the wrong anchor.** A loss is proved only once the store commits again, which may be several faults later. So the faults, leaders and log lines are counted from the commit.

| source of the commit's time and member | why, or why not |
|---|---|
| Verified versions less the audit's lag | No member, and the upper bound is often the alarm: ranges of 2 to 20 s in four runs. Kept for when nothing better is known. |
| A time and a member in every outcome of the intent log | It would survive crashes, but adds bytes to every transfer and changes a stored format, for something that no verdict needs. Not built. |
| The leader at that time | Wrong for etcd and Galera, where any member answers. Shown beside it. |
| Each worker node remembers its latest replies in memory | Chosen. Two bytes for each transfer and an object for each stream's part of a round; lost if that node restarts. |

**Log lines** are ranked by words that the four stores use for a loss or a change of leader. Filling up to eight with any line buried those under
connection notices, so a member with nothing to tell gets two.
