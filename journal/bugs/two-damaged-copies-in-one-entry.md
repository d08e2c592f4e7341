# Different damage on two copies was one entry

**Found by** a model that read the journal and the limits in the manual.

**How it showed.** Four damaged rows on one copy and four others on a second were one entry.

**Cause.** A search keeps each copy's earliest wrong rows, and those differ between copies even for one table swap. So the judge merged all copies with many wrong rows.

**Fix.** A search also keeps each copy's two wrong rows with the lowest keys. With a history, the same damage then has a row in common, and copies with none in common stay apart.

**Test.** `RelationTest`; `TableSwapSimulationTest` is the control.

**Cost.** Two more exhibits for each copy. With no history, and for a borrower, such entries are still merged, and say so.
