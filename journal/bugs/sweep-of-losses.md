# What fresh seeds of the loss schedules showed

After [guessed positions were taken out](../only-a-known-start.md), over 10,000 fresh seeds of the loss, crash, disks, bug and gap schedules were played.

| schedule | what was wrong | cause and fix |
|---|---|---|
| 1 of 315 losses behind slow links | `good_through` lay past the first lost commit. | A node that had not heard of the fork saw a later one, between the two sides, whose base was already on the new side. Of two exhibits of a loss the fuller stays, now with the earlier fork. `TwoForksTest`. |
| 9 of those | The run waited out `max_pause`, and gave lower bounds. | It was taken for the slow link. In truth a new leader never sent its deputy an order: the time of the last order began at 0, and the simulated clock can be below that. With no window left to read, nothing else sent one. A real clock on Linux is never below 0. Of 320 seeds, 2 still fail, where 11 did. |
| 1 of 750 with two bugs | The evidence replayed as two entries. | A shared version carried both bugs' errors, and was in the evidence of one. An effect of two entries is now in neither. `RelationTest`. |
| 1 of 200 with two bugs | A loss was blamed on one member of four. | [A later look was dropped](loss-counted-again-from-one-member.md). |
| 1 of 200 with two bugs | Two damaged copies were one entry. | The schedule gave both the same error in the same account, which is one fault. It now draws two accounts. |
| 1 of 480 losses | With no row history, the copy that had kept the commits was blamed for a split brain. | Its history was read for more keys the second time, which looked like new writes. A branch has gone on only if its copy has moved. |

**Left.** A worker that hears nothing can end the run for itself, with true lower bounds. One sound run behind a slow link could not finish its closing snapshots, and was inconclusive.
