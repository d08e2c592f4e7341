# An outage of 600 ms was not listed at a low rate

A seed of the simulation showed it once the readers' timing had changed. Nine of forty others had failed before that.

**Cause.** A gap counted from half a second plus three turns of each worker node, though the plan leaves no gap of even that second part.

**Fix.** It counts from the longer of the two.

**Test.** `OutageSimulationTest.oneOfLittleMoreThanHalfASecondIsListed`.
