# The lead auditor kept every window of a slow run

**Found by** a model that weighed all objects of a simulated run after 5, 10 and 15 minutes, and read the code behind whatever had grown.

**Cause.** Where replies carry no position, the lead auditor keeps the latest 2,000,000 receipts. A window costs over 200 bytes even with none, and was not counted, so at a few transfers a second that bound was out of reach.

**Fix.** It keeps at most 250,000 windows, which is 17 hours. The other large things that had grown in that run have bounds already.

**Test.** `RecentReceiptsTest.windowsWithNoReceiptsDoNotPileUp`.
