# A damaged receipt gave no finding while another copy was down

It was a known issue, from a model that had worked on the slots.

**Cause.** Slots were judged only where every copy had a snapshot, and scanned only there.

**Fix.** Windows that have waited 5 s for a copy are judged on the others, which go on scanning.
With no row history, 2 of 20 seeds blamed the right copy at a later commit, found by reads alone. That is [mended since](damaged-receipts-blamed-on-a-commit.md).

**Test.** `DamagedSlotsSimulationTest.aDamagedReceiptIsFoundWhileAnotherCopyStaysDown`.
