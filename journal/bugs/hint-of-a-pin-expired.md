# A returning storage node collected pinned history

**Found by** a model that read the known issues.

**How it showed.** `balances` got "collected" from a node of the reference store that had missed its pin.

**Cause.** Such a node hears of the others' lowest pin with each call. That hint lasted one second, and a caller that was two seconds late had forgotten the others' answers too.

**Fix.** A hint holds until the next one, or until the node has no pin left. A caller goes by its latest answers, however old, and brings the hints up to date after its last order, so that nothing stays held.

**Test.** `PinBookTest`.

**Cost.** None.
