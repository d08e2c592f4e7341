# A receipt that every copy lost in a gap passed

**Found** by the model developer of the [check of slots](member-receipts-damaged-at-rest.md). If every copy lost a receipt of an ended stream while none had a history, the run passed.

**Cause.** With no history to add up, the next scan became the new base once the copies agreed.

**Fix.** The progress says that its slots are unproven, so a new leader knows it too. `LoggedSlots` holds a scan against the log, and the close waits for that.
A lack must show again at a heartbeat that was sent after the log's answer, since a leader that is out of date may hear of streams that began after its scan.

**What failed.** The log's search takes a retired stream for whole if its last commits are there, so it can now be asked about every slot.
And any finding starts the search for a loss, which named the receipt's sound commit as missing, proven first. The balances had matched the log, so `SlotEffects` drops that.

**Status.** This check is now the last resort: [the fingerprint is carried across the gap](../slots-across-a-gap.md).

**Test.** `SlotsAfterAGapSimulationTest`.
