# A window waited for an abort that the log had let go

**Found by** the simulation, in a [search of rare seeds](rare-seeds.md). With no row history, a sound run could end as inconclusive.

**Cause.** A slot that goes from one receipt to the next passes over the aborts between them, however old. The derived history wanted the log's record of each.

**Fix.** Such a transfer's accounts follow from its intent, so `Step` reads them too. If the other transfers explain them, it is not in the window. If they do not, or if several such
transfers form a circle and could cancel, the window waits as before.

**Not taken.** Trusting every number that lies a ring behind its stream leaves the aborts of the last ring.

**Test.** `TrimmedAbortTest`. `norIfThoseAbortsFormACircle` is expected to fail.
