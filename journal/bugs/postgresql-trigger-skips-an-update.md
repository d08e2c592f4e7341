# A subscriber's trigger left an update out, and the run passed

**Found by** a model that read the journal, and shown by a model tester of the followers. With no history on the subscriber, the account's next transfer mended the row unseen.

**Cause.** The trigger was seen, and only named in the report. Its test had been turned round to assert the miss.

**Fix.** While a row trigger fires for the subscription, every commit there raises the count of doubtful changes, so the run cannot pass. Rules no longer count: the test shows that a subscription heeds none.

**Test.** `MissedUpdatesTest.anUpdateThatATriggerLeavesOutRaisesTheCountAsADoubt`.

**Cost.** A harmless trigger of that kind cannot be told from this one, so such a subscriber needs its history read.
