# Our own fence hid a commit that a follower had skipped

**Found by** a model that read the journal, and shown by a model tester of the core. The manual called it a limit.

**Cause.** A commit whose reply was lost was settled by a fence in its slot. The follower applied that fence, and then looked as if it had had the receipt.

**Fix.** Beside a borrower, the settler writes a marker, and then looks for a member's snapshot that has both that marker and the receipt (`KeptReceipts`). The slot stays as it is. Rejected by reasoning: writing the receipt again heals the follower just as a fence does, and waiting for the follower first holds outcomes open for as long as it lags. Shards fail over apart, so a marker says nothing of a row on another shard. There the fence remains, and so does the bug.

**Test.** `BorrowerSimulationTest.aCommitWhoseReplyIsLostIsSettledWithNoFenceOverItsReceipt` and `soASkipOfItIsNamed`.

**Cost.** One more read, and a snapshot of each member, for each batch of lost replies beside a borrower. A worker node then connects to the members.
