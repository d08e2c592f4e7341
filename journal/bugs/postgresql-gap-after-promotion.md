# The commits around a promotion got only a snapshot

**Since replaced in part:** [the raw reader now reads across rewrites, swaps and dropped slots](../postgresql-history-is-the-wal.md), and a move to another cluster can pass.

Recorded in the project's own manual. A standby that has no copy of the run's slot gets one after its promotion, and the server decodes nothing
from before that. Money that was made and taken back in that stretch passed.

The raw reader needs no slot, so it now reads from the audit's place on the old timeline up to the new slot. It lacked a place to begin: a slot's restart
point lies before every transaction that it must give. It now begins with a segment. A transaction counts as seen whole if it is younger than a note of
running transactions, or ends after the end of a recovery. At any other commit in the run's database it begins again, further back.

At first nothing held that WAL, and what could not be read counted as a replaced history. A fault that healed there still passed, as it did if the tables had further columns.
Now whatever a promoted server lacks is lost, and bars a pass. That alone would make a sound failover inconclusive whenever a checkpoint came soon after it,
so the leader keeps a temporary physical slot on each standby (`WalHolds`), and the raw reader skips further columns.

A permanent slot would outlast a change of leader, but no guard can run on a standby, so a killed run would fill its disk.

The first version hung a sound run whose old primary was cloned at once, which removed that WAL. The audit then bisects for the end of the hole, and each copy's probes
joined the other's feed, which was about to be refused. A reader that has joined such a feed now gets its own.

A server that got its slot, crashed and was promoted again lost that stretch. Its slot began before its last promotion, which was taken to mean that the slot had everything.

Tests: `PromotedHistoryTest`, `PromotionTest`, and `StreamedHistoryTest.aReaderThatHadJoinedARefusedFeedGetsItsOwn`.
