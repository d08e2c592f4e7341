# The commits around a promotion got only a snapshot

Recorded in the project's own manual. A standby that has no copy of the run's slot gets one after its promotion, and the server decodes nothing
from before that. Money that was made and taken back in that stretch passed.

The raw reader needs no slot, so it now reads from the audit's place on the old timeline up to the new slot. It lacked a place to begin: a slot's restart
point lies before every transaction that it must give. It now begins with a segment. A transaction counts as seen whole if it is younger than a note of
running transactions, or ends after the end of a recovery. At any other commit in the run's database it begins again, further back.

Nothing holds that WAL for the run. So the history is said to start at the promotion, and what lies before is served if it is there. If it is not, the report names the
stretch, as before. Once the stretch has been served, a commit in it that the raw reader cannot give is lost history, and bars a pass.

The first version hung a sound run whose old primary was cloned at once, which removed that WAL. The audit then bisects for the end of the hole, and each copy's probes
joined the other's feed, which was about to be refused. A reader that has joined such a feed now gets its own.

Another such run was inconclusive, as the WAL went after it had been served. So the history's token changes once a checkpoint may have removed it.

Tests: `PromotionTest`, and `StreamedHistoryTest.aReaderThatHadJoinedARefusedFeedGetsItsOwn`.
