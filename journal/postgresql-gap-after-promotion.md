# The commits just after a promotion get only a snapshot

Open. Recorded in the project's own manual. A standby that has no copy of the run's slot gets one after its promotion, and the server decodes nothing
from before that. Damage that begins and heals in that stretch passes. The report names the stretch.

The leader now makes the slot within a second, whether or not a feed opens. The raw reader could parse the stretch, but the server need not have kept
that WAL, and the reader cannot give every kind of commit. That was not built.

Test, expected to fail: `PromotionTest.itsHistoryHasThatCommit`.
