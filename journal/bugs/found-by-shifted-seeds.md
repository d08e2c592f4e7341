# Three bugs that shifted seeds met

[Racing rounds](../rivals-that-race.md) changed the schedule of every simulation, and the old seeds then met three bugs that had been there before.

| harm | what happened | cause | fix and test |
|---|---|---|---|
| false alarm | Every disk of the harness went back, and a sound store got a `stray-write`. | Its balances were weighed against the log's transfers, though its slots held transfers that the log had lost. | Such a log cannot tell the right balances. `UnverifiedTest` |
| wrong bounds | With no row history, a row was damaged in a gap and healed by a later commit. The bounds held only that commit. | Reads show a wrong change, and not which end of it is wrong. | After a gap, the entry has no lower bound. `StepRuleTest` |
| inconclusive | A sound ledger ended as `unsettled-read` in 2 of 149 schedules. It had been listed as a `history-lost` of unknown cause, because that reason, which was right, came first. | A repeat locks its payer's row by writing the same balance, so its list looked like a part of a transfer. The suspicion stayed open if the history went before it was asked about. | A write that changes nothing is no leg. `ListsTest` |

One test of a known issue passed on its new schedule. It now plays 25 seeds, of which about one in seven meets the issue.
