# Log nodes drowned in their settlements

**Found by** the model that was bounding the leader's work, when a tester's script for the proof could not be staged.

**How it showed.** Two worker nodes were wiped in turn, with about 30,000 transfers open each time. After some 245,000 the load stood still for a minute, and a sound run ended as inconclusive with `quorum-lost`. It looked like a busy machine at first. But the three log nodes had taken 245 CPU-seconds for 1,500,000 records.

**Cause.** A stream stays with its log nodes for over a minute after its writer is lost. For every listing and in every tick, a node went through all of that stream's settlements about ten times. That was over 90% of its loop's samples, and workers could no longer open streams.

**Fix.** `StreamView` works those figures out once for each change of the records or the closure. A closure that is merged with itself is no longer gone through.

**Test.** `StreamViewTest.itsSettlementsAreNotGoneThroughAgainWhileNothingChanges`, which counted 11,000 looks at 1,000 settlements.

**Cost.** None.
