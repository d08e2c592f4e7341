# A backlog died with its reader, and a refused one was never read

Both were known issues, recorded by the model that wrote the reading of backlogs. A wrong read in a backlog passed if the reader died first. If a copy refused the rows of a backlog after the load, a sound run was inconclusive.

**Cause.** What was left to read was only in one reader's memory, and it left out rows that had been listed and then refused.

**Fix.** Readers share `ReadPositions`, the spans that have been read back, through their beats and the facts. Any gap is read by whoever has the area. A backlog after the load bars a pass until its gaps are closed, and for good only if the copy has dropped them.

**Tests.** In `ReadersTest`: `soIsOneWhoseReadersRestart`, `aBacklogAfterTheLoadStaysOwedUntilTheCopyHasGivenItsRows` and `itStaysOwedForGoodIfTheCopyHasDroppedThemByThen`.

**Cost.** Rows that a copy has refused are asked for again, and a new reader may read again what its predecessor had not told of yet.
