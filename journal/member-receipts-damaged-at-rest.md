# A member with damaged receipts passes

**Open.** Found by a model tester of the connectors. A MongoDB secondary was stopped, had its receipts deleted or their amounts changed, and was started again. The run passed, three times of three.
The same edit to a balance is a `damaged-row`.

**Cause.** Receipts are checked as they are written. Snapshots read only accounts, and a change's old value is not held against the slot's last receipt.

**Not tried, for lack of time.** The close already compares all slots of a follower with borrowed history. Members need that too, and each change's old value should be compared.

**Test.** `DamagedSlotsSimulationTest`, expected to fail.
