# A follower with borrowed history could hold any wrong receipt

**Found by** a model tester of the followers. An atomic follower with neither history nor old reads stored every receipt with the amount 77, and the run
passed. So did a PostgreSQL subscriber with `history = "false"`.

**Cause.** Each slot was asked only whether it had reached a sequence number. The search for values that the store never had ran only on copies that are not atomic.

**Fix.** `WrongSlots` holds each slot's text against the lender's writes, up to the heartbeat after the snapshot's. A wrong text is listed in place of the write that it
stands for, so the finding names the commit, as on a follower with a history. A receipt that the lender never had may be of a commit that a failover took back,
so it counts only once the copy shows a later heartbeat.

That left slots that go wrong after the look, and rows that no transfer wrote. `SlotSweep` compares all slots once no transfer follows a heartbeat, on every kind of borrower.
Under load it would delay the looks, and so hide skipped commits. The closing scan has since [replaced it](damage-at-rest-in-one-entry.md).

**Not taken.** Turning that search on for atomic copies. It reads the whole history a second time, and names no commit.

**Test.** `WrongSlotsTest`.
