# A sound read was called wrong when the store applied differences

Found by a model tester, on a sound PostgreSQL with `load.style = "relative"` and no fault: about once in 60,000 transfers of amount 1.

**Cause.** A worker expects the balance that it computed. In every style but `conditional` that is a guess. It sent 997 to 998, the store did 996 to 997, and the read rightly gave 997 beside the receipt.
The audit then looked for a change from 997 to 998 by its values alone, and found another transfer's.

**Fix.** The doubt carries its receipt, and the leg must be in the commit that wrote that receipt. A copy that reads the past was never affected, as it is asked again at the same position.

**Test.** `DoubtAuditTest`.
