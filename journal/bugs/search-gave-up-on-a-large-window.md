# A search gave up on a window that did not fit

Recorded in the project's own manual. **Partly open.**

**Cause.** A search fetched every slice of a window in which something was wrong. A bug that strikes again and again makes that the whole window, and the lead auditor takes at most a 24th of its heap for one answer.

**Fix.** `Narrowing` knows that room. It cuts any window that may exceed it, and takes the earliest wrong slices that fit. The copies differ in those that are left out, so each is then asked for the other receipts of a suspect transfer. An entry's count covers only the slices that were searched.

**Still open.** Slices are of positions, so they can be compared only where all copies share those. Others would need slices by transfer, which was not tried. Nor is a single slice cut again.

**Test.** `SearchCapSimulationTest`; its case with own positions is expected to fail.
