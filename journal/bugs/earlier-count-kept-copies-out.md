# An earlier count of a loss kept two copies out of its entry

**Found by** a sweep of fresh seeds, in 1 of 700 losses. Two of four copies were listed as not examined.

**Wrong guess.** That the run had ended too soon after the restore. Every copy had been read, three times.

**Cause.** The log was short, so the count was a lower bound, and it fell from 108 to 106 as the log dropped a segment. Of two exhibits a run keeps the one with the higher count, and that was the first look, which had reached two copies.

**Fix.** After a fork, a look takes over the earlier lower bound if that is higher. Ranking copies above the count was not taken: a look with the log out of reach would then replace a good figure.

The entry still has only bounds. Its replies carry no position, and the log no longer has the first lost transfer.

**Test.** `BlameSimulationTest.aLossIsOnEveryCopyThoughAnEarlierLookCountedMore`.
