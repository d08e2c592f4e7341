# Another user's ordinary work stopped the run

Found by a model tester, in two ways. Both were a fixed timeout that was tried again in the same way.

**Overlapping transactions of 5 s** kept a slot from being made, as the session's `lock_timeout` is 2 s, and each new try waited for newer
transactions. The making now has no lock timeout. The slot is temporary until it is ready, so a run that is killed in that wait leaves none.

**One large transaction** was decoded again and again, as `Tail` closed a feed that got no further for 10 s. A WAL sender that answers is at
work, and its feed now says so.

Tests: `UpkeepTest.aSlotIsMadeOnceATenantsTransactionEnds`, `StreamedHistoryTest.aFeedThatCannotStickIsLeftToItsWork`.
