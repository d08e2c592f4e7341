# A made-up balance passed between an account's lowest and highest

It was a known issue, from a model that had worked on the followers.

**Cause.** "May have had" was taken for "has had". A new auditor got only bounds, a gap widened them, and a full table fell back on them.

**Fix.** A bank of up to 32,768 accounts hands on the balances themselves. Any balance that is neither known nor ruled out is looked for in the members' histories: since the last verified window first, and then as far back as they go. One that is nowhere bars a pass, and accuses nobody. Handing on a large bank's balances would take tens of megabytes at each heartbeat.

**Test.** `PastBalancesTest`, `InventionsTest`.

**Cost.** A sound pipeline that repeats a balance which no auditor and no history has any more makes the run inconclusive.
