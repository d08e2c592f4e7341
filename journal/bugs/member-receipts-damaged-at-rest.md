# A member with damaged receipts passed

**Found** by a model tester of the connectors. A MongoDB secondary was stopped, had its receipts deleted or their amounts changed, and was started again. The run passed, three times of three.

**Cause.** Receipts were checked as they were written. Snapshots read only accounts, and nobody looked at what a change to a slot or a marker replaced.

**Fix.** `SlotAudit` gives slots and markers a continuity check. Each history's tally says what it added less what it replaced, the copies must agree on that, and a scan must equal the sum.
A receipt that is read or replaced must also be the one that its stream draws. It judges only windows that have passed all else, since a skipped commit leaves a wrong slot too.

**What failed.** A scan beside every snapshot was rejected, as dead streams keep their slots all night. A scan every 10 s still made slow snapshots miss their deadline in the simulation, which cut the rate.
So under load there is one only where snapshots have room. The new test also showed an older fault: with no row history, a slot that had lost its receipt seemed to pass over old transfers,
and the sound copies were blamed for lacking them. `Step` now lets the accounts decide.

After a gap in every copy's history there is no sum, so [the log takes its place](receipt-lost-in-a-gap.md).

**Test.** `DamagedSlotsSimulationTest`.
