# A guessed position looked like a known one

**Problem.** Five cases had one cause. A loss was named at the first lost transfer that had a position, though the log was too short, too slow, or had an earlier one with no position.
A commit on a store with no row history was named at the end of its window, if the first member went before it was asked for the slot. And upper bounds stayed where the first member had left.
The loss schedules hid the first three, as they accepted a later commit that was "not proven first".

**Options for a loss.**

| option | result |
|---|---|
| name it only if `lost.exact` | takes away right names: the count is also inexact when later transfers were in doubt, or replies were lost |
| file no position | the bound falls back to the newest position read, and the record of what was examined moves with it |
| keep the position, and flag it (chosen) | `bad_at` is the first version known to be gone, and the order of anomalies is as before |

The start is known if the closed log has counted everything and every lost transfer has a place, if the audit read the commits before it, or if a history lists it.
A member's own binlog shows the start only if the loss begins after the verified heartbeat, from which it is read. A loss whose surviving balances are wrong begins earlier than the slots say, so it is no longer named at their start.

**Options for bounds.** Eight checks take an upper bound from the members' latest heartbeat, two of them on nodes that do not lead.
Giving each an open bound would have changed how findings are sorted and grouped. Asking the first member for its position would have put a timeout before each report.
So the leader notes in the search's extent which bounds were filed while positions stood still, and `StandIns` opens those when the finding is written.
The cost: a bound that was true, and lies exactly where the member left, is opened too. Positions count as standing still after a second, so a bound can be short by that much.

**Tests.** `LossSchedule.names`, `SettledLossSimulationTest`, `FirstMemberGoneSimulationTest`, `WindowsTest`.
