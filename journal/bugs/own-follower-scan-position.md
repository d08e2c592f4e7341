# Ledgerwatch's own follower believed a scan of another version

**Found by** a model tester of the followers. After a wipe the store answered the follower's scan at a later position, and said so. The run failed on the follower.

**Cause.** `FollowerNode.copy` did not look at a page's version.

**Fix.** Such a scan is discarded, and made again.

**Test.** `FollowerNodeTest.discardsAScanThatWasReadAtAnotherPosition`.
