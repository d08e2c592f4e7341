# A member that had left was called right up to the commit that a read lacked

**Found by** a model tester of the connectors, in 5 of 12 splits of Galera behind HAProxy. The split member answered a fresh read, took no write, and had only a `wrong-read`. Its lower bound lay 50 to 320 commits after the last that the member had.

**Cause.** A stale read names one commit that it lacked, and the version before that was taken as the last known right. Nothing had checked the member so far.

**Fix.** The lower bound of a wrong read is no higher than its copy has been examined. On a copy that follows the others, the search examines it beyond the read, and the bounds are as before.
The entry still names the commit that the read lacked, as not proven first. A member that is behind and takes no write has lost nothing.

Of four splits after the fix one gave a `wrong-read`: at 819, right through 365, on a member that left at 513.

**Test.** `ReadRuleTest.aCopyThatLackedACommitIsRightOnlyAsFarAsItWasExamined`.
