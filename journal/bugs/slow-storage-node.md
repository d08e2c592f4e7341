# A storage node behind a slow link never got another commit

A model tester of the core put a replica of the reference store 600 ms away. It stayed at its version, and the sound run was inconclusive.

A pull timed out after 1 s, less than the round trip, and was made again with the same limit. Now it is still made again after 1 s, and its answer is taken for 6 s.
A timeout that doubles would have made a node slow to notice that a partition had healed.

Test: `StorageNodeTest.aNodeBehindASlowLinkStillFollowsTheLog`.
