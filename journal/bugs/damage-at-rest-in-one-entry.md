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

**The same with no row history.** 23 of 100 seeds gave several entries, left a copy out, or named a commit that came after the swap. Old reads show a damaged row from its last write on.
So a copy whose window is read after the swap has wrong commits, and one that was read before it has damaged rows in the next window.

| step | seeds that fail |
|---|---|
| wrong balances count towards the four rows; entries with one wrong value are one; a commit explains damage only on its own copies, and not a row that it met | 2 of 300 |
| a commit that is wrong only because rows differed may be such a sight too | 1 of 800 |
| its rows count too | 1 of 600: a transfer wrote just the value that the swap had left |
| a row that a commit left as it was counts as met | 2 of 600: a later commit, or one of the same version, still went first |
| damage goes before the first commit that met it, and before all later ones | 1 of 699 |
| `PeerSteps` reads a wrong commit again on the other copies | 0 of 500, all with shared positions, as those that had failed |

In the last to fail, only one copy was read while five of the rows were wrong. What was read is just what a second fault on that copy leaves, so no rule of the judge could mend it.
Other timing drew two more cases. One wrong step was a wrong row on one copy and a wrong commit on the others, by its peers alone: those are now one event. And on any store, the very next commit after the damage went before it.
A swap on one copy and damage to another account on a second copy stay two entries in 199 of 199 seeds. Damage to the same account on both is still one entry, as on any store.

**A refused transfer before a dropped one.** It was put behind every missing commit of its version. Now only a skip of the same copy goes first, and only if its rows did not differ already.

**A member that goes back between two readings** left a missing commit and a damaged row, which held just what that commit would have left. The row is now its effect.
A first rule asked that of every account at that place, and missed: each came of another transfer of one version.

**An anomaly could vanish.** A step with two wrong accounts was left out as an effect of two entries, even if the second entry had that account on another copy, from where no error could have come. Only entries that a relation links to the step count now.

**A heartbeat in no log** was listed as something that no observer could know. But it was the harness that wiped the trace out: it saw that its read lacked the heartbeat, and wrote over it.
`LastLook` now asks the members first. That a member alone has it is not enough, as it may be the last to be restored. It is blamed once its history has passed that place in the same life.
