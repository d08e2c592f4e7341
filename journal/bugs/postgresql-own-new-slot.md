# The run's own new slot excused lost history

Found by a model tester. A tenant's WAL passed `max_slot_wal_keep_size`, the server invalidated the run's slot, two commits changed the total
in the unread stretch, and the run passed.

`Slot.ensure` made a new slot and recorded its start as the place where the history began. To the audit that was a replacement, like a promotion.

The record now keeps the start of the timeline's first slot, also of one that a standby brought along. Whatever is gone above it is lost, and
bars a pass. So that a dropped slot alone costs nothing, it is copied back from a reader's temporary slot, within a second.

A token without the slot's name would have been simpler, but a server that is restored on the same timeline uses its positions again, and the
token must change then. A clean stop with `pg_resetwal` is now inconclusive: nothing tells it from deleted WAL.

Tests: `UpkeepTest.aNewSlotOnTheSameTimelineDoesNotMoveWhereTheHistoryBegan` and `aSlotThatIsDroppedComesBackFromAReadersCopy`.
`ContinuityIT` had asked for a pass after such a loss, and now asks for `history-lost`.
