# The slots' fingerprint is carried across a gap

**Problem.** After a gap in every copy's history, the slots were held against the log, which took all that is older than its segments for kept. An old receipt could be lost, and the run passed.
With no gap, a receipt that every copy lost was called a missing commit, though its money was there.

**Options.**

| option | sound runs with a log of three segments |
|---|---|
| bar the pass when the log is too short | none passes |
| ask the log for the gap's transfers and the receipts that they replaced (`SlotMoves`) | 0 of 2 passed: a lap of the slots was already older than that log |
| let the ledger check remember what each slot has reached (`Rings`) | 2 of 2 pass |
| put that memory into the progress | not built: 2 MB that every node would hear |

The second was expected to be enough. On a real log of 3 GiB it is, but only the third needs nothing that can be trimmed.
A new deputy does not know what its first lap replaces, so both stay: the ledger check first, then the log. If both fail, [the old check](bugs/receipt-lost-in-a-gap.md) is tried, and now bars the pass where it used to add a note.
The join pays two hashes and one array write for each receipt, and 8 bytes for each slot.

**Damage, not a loss.** Scans that agree with each other and not with the fingerprint are read again after 2.5 s, and are then a `damaged-row`: the balances were the log's at that heartbeat.
The log is asked only to name the row. The search for a loss waits for that, and a loss with no fork that was filed sooner yields to it.

**Left.** If a follower with borrowed history loses the same receipt, its own check can fail the window first. The members' scans are then never judged, and the entry is a loss with bounds and no commit.

**Tests.** `SlotsAfterAGapSimulationTest`, `SlotMovesTest`.
