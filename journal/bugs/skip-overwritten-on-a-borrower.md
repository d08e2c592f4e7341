# A borrower's skipped commit could be overwritten before it was looked for

**Found** in the project's own manual. **Fixed**, but for a commit that its own fence overwrites.

A follower with borrowed history skips a commit, and then applies later ones to the same slot and accounts before the audit looks, as when it catches up in a burst.

**Why the follower cannot tell.** A pipeline copies values, so its rows depend only on the last write to each. Once all three rows are written again they are the store's.
No content of a receipt changes that, not even a hash chain: the next write mends the chain with the row. The only evidence is a row that is not yet written again.

| option | result |
|---|---|
| longer rings alone, up to 262,144 slots | The first answer. It held to about 500 transfers a second, and not at all beside a derived history. In the simulation, 4 of 4 skips behind a lag of 30 s passed. |
| **a slot is kept until its transfer is verified** | Chosen. All 4 are named. Workers already hear from the log how far a stream is verified, so no message is new. |
| a slot is kept only until the borrowers were looked at | Not built. An absent member would then not hold the load up, but the leader would need its own channel to every stream. |

**The wait is a pause**, `slots-full`, and no load time. As lost load it would have ended sound runs as `too-little-load`.
At first it counted against `max_pause`, so at high rates a copy's absence ended a sound run sooner than without a borrower. Now only the time counts in which something else would have held the load up,
such as three minutes with nothing verified. Longer rings or a lower rate would only have moved the limit. A pause still tests nothing.
So the rings grew to 1,048,576 slots, which is three minutes of about 3,000 to 5,000 attempts a second. More would near the 64 MiB of one answer, in which a search reads all slots.

**Cost.** One run each, on four cores of a machine that was busy with other work, so differences under about 15% are noise.

| plan | before | after |
|---|---|---|
| PostgreSQL, a subscriber with `history = false`, 64 workers, `rate = "max"` | 5,563 a second | 5,156, no pause |
| the same with one worker, whose 65,536 slots are used four times | 6,057 | 5,223, no pause |
| etcd with `history = false` and a mirror, 400 a second, skew 0.9, rings of 8 s | 376 | 260, with nine pauses of 1.3 to 2.3 s |
| the same, with rings of 32 s | | 383, no pause |

A derived history reads every slot in every window, so its rings stay short. I first left them as they were, and the third row showed that they must cover the audit's lag.
Above 1,000 transfers a second they stop growing, and the load will wait. That was not measured.

**A second way to pass**, found by the first whole simulated runs with a borrower. A derived history puts transfers at the end of what is asked for. A look over several windows saw the lacking receipt
at the last heartbeat, passed all earlier ones, and never met it again. Such a history is now asked window by window.

**What is left.** A transfer in doubt is settled by a write to its slot, which replaces the receipt at once. A read would not do, since a failover can take back what it saw. The report gives the number of fenced transfers.

**Tests.** `BorrowerSimulationTest`, `WorkersTest`, `BorrowedHistoryTest`.
