# The closes on real stores that had been stopped

Five closes had been stopped after minutes, so nobody knew whether they would have ended. Each was staged on purpose, with `max_pause` at 20 s, on three cores of a busy machine.

All five now end within `max_pause` of their last progress. Three get the right verdict, and one is rightly inconclusive. On sharded MongoDB a sound run could still not be shown to pass.

| close | before | after | from the last progress to the end |
|---|---|---|---|
| PostgreSQL, every link slowed by 250 ms | still closing after 150 s | pass, in 54 s | 12.5 s |
| Patroni, two rewrites of a table after a switchover, with no slot | `history-lost`, in 26 s | pass, in 1.2 s | 0.2 s |
| MySQL 9.6.0, replicas that wait for a lock | inconclusive, in 40 s | the same, and it names the replicas | 20 s |
| The kind `sql`, with the lead auditor paused in its search | `damaged-row`, in 6.8 s | the same, in 3.4 s | under 3.4 s |
| Sharded MongoDB, a backlog behind links of 50 ms | inconclusive, in 44 s, with one copy never read | the audit ends in 8 to 16 s, but the run is `too-little-reading` | under 1 s |
| Sharded MongoDB, a backlog on a member that gets a tenth of a CPU | inconclusive, in 28 s | the same, in 29 s | 20 s |

"Before" is the build before [the close became a list of work](a-finite-close.md), and each figure is one run.

## What each close was doing

- **PostgreSQL** had two faults. [Its questions took many round trips](bugs/postgresql-round-trips.md), and queued until they failed. Once that was mended, [two streams were never settled](bugs/settling-began-again-for-ever.md). One snapshot still takes about 40 round trips in a row, or 20 to 25 s there, so a `max_pause` of 20 s leaves little room. A WAL stream can also time out when the links first slow, and is then opened again.
- **Patroni** had [a gap in its history](bugs/postgresql-unlisted-file.md). The close had done all its work, and then waited out `max_pause`.
- **MySQL** has [a bug](../docs/mysql-xa-optimize.md) that stops its replicas for good, so no verdict is possible. With both ingredients, the replicas stopped within seconds. The first 19 s of the close go to the workers, who look for their last commits on those replicas.
- **The kind `sql`** had been [mended already](bugs/close-searched-each-new-snapshot.md). The table has a single run. The warm campaign `warm-sql` of the promise check also held, in all four seeds.
- **Sharded MongoDB** [began the same backlog again and again](bugs/shard-backlog-never-read.md), and [showed no progress while it read one](bugs/backlog-showed-no-progress.md).

## What is still open on shards

Behind slow links the audit now finishes. But nineteen processes on three cores kept the readers up with the load for only a third to a half of the time that a pass needs, so the load went on longer and the run was inconclusive. That also made the backlog at the close smaller than before, so the two runs do not compare well.

A second staging left the load alone, and from the close on let one member of each shard run for only 10 ms in every 100. Its feed now moves, but no window of that copy was checked within 20 s. Asking for 8 heartbeats at a time in place of 32 did not help, and was dropped. The cause is not known. With 2 ms in every 100, the member did not even answer a new connection.

In five runs of the newer builds, the store committed almost nothing from the start of the load, before any fault. The older adapter did the same in one of two short runs there, so we put it down to the cores. The older build as a whole never did it in five runs, so a regression elsewhere is not ruled out.

## Trying to break the new close

From the start of the close, whoever led was killed from outside every 1.5 to 4 s. Five planted bugs that struck in the last half second of the load, and one edit by hand on PostgreSQL, all failed their runs. A sound reference store passed. Every close ended.

A sound PostgreSQL behind links of 30 ms, with a kill every 4 s, was inconclusive after 78 s. No lead auditor lasted long enough to take the last snapshots.
