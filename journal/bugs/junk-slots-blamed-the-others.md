# Junk in one member's slots was blamed on the others

Found by seed 9600077 of the simulated damage to slots. Beside the right entry, the three sound copies got a `missing-commit`.

**Cause.** With no row history, a slot that goes from junk to a receipt seems to have taken all its earlier transfers in that window. The replies' positions rule that out, but these replies had none.

**Fix.** On such a store, a receipt that only a copy with malformed slots shows does not count against the others.

**Test.** `DamagedSlotsSimulationTest.withNoRowHistoryJunkInASlotBringsNoOldReceiptUpAgainstTheOthers`.
