# A read that was rolled back dated damage before it came

**The problem.** A copy with no old reads is read now, and its rows are rolled back to a heartbeat. Damage that came in between shows at that heartbeat, which became `bad_at`.
With damage planted as a scan began, 34 of 40 simulated runs gave bounds that ended before it, such as 272 for damage at 286.

| option | verdict |
|---|---|
| The position of the next look at the row | No. On a copy with positions of its own, that is the last heartbeat known there, which can be too early again. |
| Move the observation itself to a later position | No. Sorting and grouping go by it, and the damage would sort after its own effects. |
| The exhibit also keeps the position of a heartbeat that was sent after the read | Chosen. It holds for every kind of copy, and only the write-up uses it. |

The heartbeat after the last acknowledged one may have committed already, so it is the next but one. While no member has shown it, the finding has no `bad_at`.
A row whose damage the copy's own history dates keeps that tighter bound.

**Cost.** None in a sound run. The wait of two heartbeats runs beside the second look at the row, which takes as long.

**Tests.** `RolledBackBoundSimulationTest`, `RowRuleTest`. The schedules with a borrower had excused the error, and now check `bad_at`.
