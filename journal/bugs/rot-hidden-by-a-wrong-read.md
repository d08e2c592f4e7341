# A brief wrong read hid a damaged row

**Found by** a model tester of the core.

**How it showed.** A balance rotted on a replica that also answered with no rows for 300 ms. The report had only the wrong read.

**Cause.** One wrong read of a copy voided every row that only reads showed to be damaged, whenever they were made. Only a copy's first two failed snapshots were searched, and the wrong reads could spoil both.

**Fix.** `LastingRow` reads the misread rows again. Once they are as on another copy and the row is still wrong, it is damaged, and has its own entry. The latest failed snapshot of a copy that misreads is searched too.

The first version accused sound rows of a store with no history, whose due values had been worked out from the wrong reads. There the row must also differ from every other copy's.

**Test.** `LastingReadFaultSimulationTest.aRowThatRotsBesideThemHasItsOwnEntry`, `RetractionTest`.

**Cost.** A few reads, and up to 10 s more at the close of such a failed run.
