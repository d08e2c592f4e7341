# Wrong entries: lost receipts, table swaps, and a heartbeat in no log

**A receipt that every copy loses.** With a borrower, 4 of 8 seeds called it a loss, or left the borrower out. The borrower's slots were held against its lender's,
which were taken to be right. Damage that struck between the two reads made the borrower seem to have written a slot. That failed a window, and slots are judged only while none has.

| option | result |
|---|---|
| read both again | mends the race only; a follower that lags behind the damage fails in the same way |
| scan the borrower with the members, in every scan | not built: a derived history leaves out fences, so a follower with no order could be waited for without end |
| the same from the close on (chosen) | each copy is held against what the commits left. `SlotSweep` is gone, and the cost is the same two scans |

A new test then found, in 4 of 150 seeds, that with no row history a well-formed extra receipt on a follower was blamed on the members. A scan whose receipts are proven now outranks the slot that has reached furthest.

**A table swap.** The first guess was that entries of nested copies only had to be merged. That mended the three known seeds, and left others. The cause is that a search keeps four rows of each copy, not the
same ones, and a row that was not kept was read as a right one. A transfer that had read before the swap was even named as a proven cause. `DamageAtRest` now says that a copy with four such rows may have any other.
The price: two such faults on different copies, or a wrong amount after one, are one entry.
A store with no row history is not mended: 4 of 24 seeds give several entries, or leave a copy out.

**A refused transfer before a dropped one.** It was put behind every missing commit of its version. Now only a skip of the same copy goes first, and only if its rows did not differ already.

**A member that goes back between two readings** left a missing commit and a damaged row, which held just what that commit would have left. The row is now its effect.
A first rule asked that of every account at that place, and missed: each came of another transfer of one version.

**An anomaly could vanish.** A step with two wrong accounts was left out as an effect of two entries, even if the second entry had that account on another copy, from where no error could have come. Only entries that a relation links to the step count now.

**A heartbeat in no log** was listed as something that no observer could know. But it was the harness that wiped the trace out: it saw that its read lacked the heartbeat, and wrote over it.
`LastLook` now asks the members first. That a member alone has it is not enough, as it may be the last to be restored. It is blamed once its history has passed that place in the same life.
