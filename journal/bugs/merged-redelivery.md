# Rows that came again in a merged batch were called misplaced

**Found by** a model tester of the followers. A pipeline started again from 2 s back, with five commits in its first batch and all the rest in its second.

**Cause.** `OrderedWrites` assumed that a replay brings an old heartbeat. A merged one need not.

**Fix.** An old value of the store's is legal if it is replaced before the second heartbeat after it. To tell an old balance from one that never was, `RecentBalances` keeps
the recent ones exactly. A replay from further back writes over slots that were used again, and is known by that.

**Not taken.** Asking every replay for a repeated receipt. A sink that skips unchanged rows can replay one commit and change one row. So an edit to a value that the account
has had, which heals at once, cannot be told from a replay.

**Tests.** `OrderedWritesTest`.
