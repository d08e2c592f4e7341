# A wrong opening snapshot was dropped, and the run passed

Found by a model tester of the core. One copy's first snapshot had 1,000 too much. The run passed if another copy answered "collected", or if the leader was killed while another copy was slow.

**Cause.** The leader compared the tallies only once it had them all, and began again if one had a gap.

**Fix.** Each snapshot is judged and searched as it comes. The run still waits for the other copies, so that the finding lists all that are wrong.

**Test.** `WrongOpeningSimulationTest`.
