# A mended past passed beside an area that nobody listed

**Found** by a model that read the code.

**Cause.** Several nodes share the reading of a copy with many shards. Their first lists were added up, and held against the audit's tally of the whole copy. If one of them had passed a stretch over, the others' lists of it were never judged.

**Fix.** Each area's list is also held against the other members' lists of that area, between the same two audited heartbeats. That takes no further call.

**Rejected on paper.** To have the audit tally the missing area again. A fleet's lists come up to eight windows late, when the captures may be gone, and the close would have to wait for it.

**Open.** If the other members' readers missed that stretch too, or there is no other member, nothing judges it. The audit would have to keep a tally for each area.

**Test.** `MendedPastSimulationTest.norIf…`. It has not been shown on real processes.
