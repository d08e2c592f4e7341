# Fees and repeats

## The problem

A team's payment has a fee, and its client retries. The audit took every transfer for one debit and one credit, in about thirty places, and a receipt for 0 meant a fence.

## A fee

| option | for | against |
|---|---|---|
| two transfers with two receipts in one transaction | no change to the audit | a second row written for each payment; two fences for one doubt; a new rule that both committed or neither; every count doubled |
| the fee worked out from the bank's terms | no change to receipts or the log | every reader of a receipt needs the bank, and a receipt no longer says what it moved |
| **one receipt with three legs** | both or neither by construction; one fence | every reader of `from` and `to` had to go through `Legs` |

Only the last was built. No logged intent has the amount 0, so a 0 there announces the longer form, and a plain transfer's bytes are as they were.

Fees drain a bank: 2,000,000 accounts of 100 last under three hours at 10,000 fees of 2 a second. So one transfer in 32 pays fees out again.
Keeping payouts within `max_amount` would have made 40% of all transfers start at a fee account. Their payee is drawn evenly, and their own fee goes to the next fee account,
so that a function which locks the fee account last seldom deadlocks on them.

## A repeat

A repeat is a receipt with no leg, so any money that its commit moves fails the commit check, which names that commit. It is fenced like any transfer.

After a lossy failover a sound function has lost the key, and would pay the repeat. So a repeat commits only if its original's slot shows the original.
That slot is read **after** the call. Read before it, a repeat could never overlap its original, and a function that checks and then inserts would pass.

| who locks first | a sound function | check, then insert |
|---|---|---|
| the original | the repeat waits, moves nothing, sees the receipt, commits | the repeat waits, pays again, sees the receipt, commits: found |
| the repeat | it pays, sees no receipt, is rolled back | the same |

Letting either of the pair pay would need a rule about pairs of commits. Putting a repeat in its original's own slot needs no further read, but makes it a whole
turn of the ring late, which beside a subscriber is longer than most runs.

An adapter may make the payments of one batch in turn, so the two of a pair go in a call each.
