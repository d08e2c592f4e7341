# A receipt in the wrong row passed

**Found by** a model tester of the audit, with a store that wrote one receipt to another row of its stream. In a run's last seconds, that passed.

**Cause.** The join knew a receipt by its stream and its text, and never tested the rest of its key. Only the worker's next use of the slot noticed.

**Fix.** A receipt outside its own slot gets a digest that no intent has, so the join suspects it, and the judge calls it `misplaced-leg`. Evidence now records the
size of the ring; older evidence is judged as before.

**Test.** `AstrayReceiptTest`.
