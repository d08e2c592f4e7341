# A loss was placed at a version that was never lost

Found by a model tester of the core: bounds of 220 to 221, for a loss from 1470, with the audit far behind.

**Cause.** The upper bound of a fork was the lost heartbeat's floor, or the last position read. Both say how far the audit had come, and lie before the loss.

**Fix.** It is the version in the reply to the lost heartbeat, or one at which a member showed a later heartbeat. With neither, the finding says that it has no upper bound.
A late reply with no version had the like fault at its lower bound, which is now 0.

**Test.** `VerdictsTest.aForkIsBoundedByTheReplyToTheLostHeartbeatAndNotByWhatWasRead`.
