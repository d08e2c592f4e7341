# Two kinds of wrong total were excused

**Found** by a model tester of the core, with its own record.

- Totals of 0 in 0 accounts passed if they had no position, as none on PostgreSQL has.
- Under `audit_delay`, a subscriber's total lacked 100 accounts for 8 s. It was then wiped, and the run passed.

**Cause.** `TotalWatch` took position 0, which means "not given", for a member that replays its log from the start. And it compared a short total's tokens only once the audit had passed it, so any reload until then excused it.

**Fix.** With no position, a member replays only if its tokens have changed since it was last whole, or its earlier totals had positions. After a short total the copy is asked on. Once it shows a later heartbeat under the same tokens, that is saved, and no reload excuses the total. The entry no longer says that the stored rows passed their checks, as they may have been replaced unread.

**A wrong first try.** It took unchanged tokens for proof, also where there were none, or the store chose the member. A model tester of the fix had a wiped member accused in both ways. Such a total now goes by the tokens of all members since the opening. That was later [replaced](empty-after-a-restart.md) by a read of the heartbeat before each total.

The same tester had a bad clone pass: the totals that were asked for meanwhile were not judged. One that is wrong under the new tokens, at a later heartbeat, now takes the place of the first (`CLONE_SHORT_LONG_BEFORE_A_REPLACEMENT`).

**Not chosen.** Reading the tokens right after the answer would also catch a wipe that follows at once. But a team may stop a subscription, empty its tables, and only then copy them anew. Nothing tells that from damage until the copy takes another commit.

**Test.** `OwnTotalSimulationTest`: `anEmptySumWithNoPosition...`, `aMemberThatReplaysItsLog...`, and the strike `SHORT_LONG_BEFORE_A_REPLACEMENT`.
