# A second copy that misnumbered was not blamed

**Found by** a model tester of the verdicts.

**How it showed.** Two replicas slipped a second apart. The second had no entry, or the sound primary was blamed and an innocent commit was "proven first".

**Cause.** After a slip every transfer differs, and a search keeps the first eight of twelve windows. Two slipped members also outvote the third.

**Fix.** `Renumbered` takes a slipped copy's numbers out of a window once the others part too, and that window is searched again. The first windows of each new parting are searched however late they are. Searching only one missed a slip that came after its last transfer.

**Test.** `SecondSlipSimulationTest`. **Cost.** Two more searches for each slip.
