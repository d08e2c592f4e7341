# Four figures that had each been seen wrong once

**Found by** model testers, who kept no scripts for them. Each was looked for in the code.

| figure | cause | fix, and test |
|---|---|---|
| `verified` above 0 after a conviction | An entry with bounds and no count of a loss withdrew `verified_through`, and left the count of transfers. | Both go by one rule. `RunStateTest` |
| `verified` above `committed` | `committed` is the log's last answer, which can be older than the audit's progress, or lack what log nodes have lost. | What is verified counts as committed. The closing still compares the log's own count. `RunStateTest` |
| a topic's position printed as an LSN | A commit that no member has is given in its copy's positions, and every commit was put through the store's way of printing. | A plan's follower keeps the plain number. `ReporterTest` |
| `unknown` unlike `history` | It did not show. | None. |

The first three were mended from reading, and not seen again on real processes.

For the last, the reference store ran three times with a worker and a log node killed. A pass, and a failure with a lost commit, had the same counts in both. An interrupted run had no `unknown` in either, but `history` had 703 more transfers: the report has the counts at the interrupt, and workers went on until they were stopped.
The two also differ on purpose. `history` says `unknown` of a transfer that was settled as aborted while its reply is missing, and the report counts it as `aborted` and `unanswered`.
