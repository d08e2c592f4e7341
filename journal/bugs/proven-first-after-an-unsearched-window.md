# A later commit was proven first, after a window that could not be searched

**Found by** a model's sweep of the simulation with little room for a search. A leg that came late was a `stray-write`, "proven first", at the position where it arrived.

**Cause.** The window of the commit itself was too large to fetch. After its last try it counted as examined.

**Fix.** A failed window of which no search got any rows ends what counts as examined, as a gap beside a failure does.

**Test.** `SearchCapSimulationTest.noCommitIsProvenFirstAfterAWindowThatCouldNotBeSearched`, which failed in three of its four seeds before. It has not been shown on real processes.
