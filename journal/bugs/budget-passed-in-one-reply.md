# A storage node that was behind passed its history budget

**Found by** `StorageNodeTest`, which failed now and then on a busy machine and had been put down to starvation.

**Cause.** A node looked at its budget once for each reply of the feed. A node that keeps up gets small replies. One that is behind gets 2 MB at once, and applied
all of it. The first guess, a pin that the node had missed, was wrong: a node that has never been pinned collects nothing.

**Fix.** It looks before each chunk, and asks for the rest again once it has room.

Test: `StorageNodeTest.aNodeThatIsFarBehindStopsAtItsBudgetInsideOneReply`, which holds the feed back, and so fails every time without the fix.
