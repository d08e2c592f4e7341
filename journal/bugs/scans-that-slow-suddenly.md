# Damage at rest is reported late just after scans have slowed

**Found by** the simulation. **Ended for a bank that is read in several waves of calls, and open for a smaller one.**

**How it shows.** Scans go from no time to 22 s. The first slow snapshot is read whole, and a row is damaged just after it was read. It was named after 39 s.

**Cause.** Each whole snapshot made its calls in a new random order, and slices had yet another. A row that came first in one reading and last in the next went unread for two readings.

**Fix.** `ScanOrder` gives all snapshots of a copy one order. Slices follow the waves of a whole reading, and within a wave its calls take turns. The same damage is now named after 22 s in six seeds of six. It costs nothing.

**What stays open.** A small bank is read in one wave, and often in one call. If that call sees its rows as they were at its start and keeps the copy busy for 16 s, no row can be read again before 16 s, and the last not before 32 s. No order helps.

| option | verdict |
|---|---|
| The same order for slices and whole readings | Built. It leaves the one-call schedule at 46 s, where a second whole reading also queues behind the first. |
| Slice the reading that is begun beside a surprisingly slow one | Reasoned only. It would give 32 s at worst, which is still late. Its first slice also waits for the whole reading, which looks like a stall. |
| Slice every snapshot | Reasoned only. On PostgreSQL and MySQL, where scans really do slow suddenly, each wave waits for a heartbeat, so every snapshot of every run would take seconds longer. To slice only where old reads make it cheap would pass the test and help nobody. |
| Time a small scan before each snapshot | Reasoned only. It costs those stores a heartbeat too, and its answer would have to be judged. |
| Call the slow scan back | Reasoned only. No adapter can, and the rows that it had given would still need a judge. |

**Tests.** `SlowScanSimulationTest.soItIsIfScansOfManyPiecesHaveSuddenlySlowed`, which failed before. `andRightAfterScansHaveSuddenlySlowed` is expected to fail.
