# A window waited for an abort that the log had let go

**Found by** the simulation, in a [search of rare seeds](../rare-seeds.md). With no row history, a sound run could end as inconclusive.

**Cause.** A slot that goes from one receipt to the next passes over the aborts between them, however old. The derived history wanted the log's record of each.

**Fix.** Such a transfer's accounts follow from its intent, so `Step` reads them too. If the other transfers explain them, it is not in the window. If they do not, or if several such
transfers form a circle and could cancel, the window waits as before.

**Not taken.** Trusting every number that lies a ring behind its stream leaves the aborts of the last ring.

**Second fix.** The circle stalled the audit in 7 of 24 simulated runs with a short log (none of 48 now), and lost receipts were then left as lost history, or unfound.
The log lets go only of what is verified, so a window that begins at or after the progress does not need any transfer below its floors. A leader that is out of date reads earlier windows, and gets no such help.

**Tests.** `TrimmedAbortTest`, `SlotsAfterAGapSimulationTest`.
