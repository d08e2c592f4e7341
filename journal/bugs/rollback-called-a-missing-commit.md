# A member's proven rollback was called a missing commit

**Found by** the simulation, when a change to the close shifted a seed of `SoundCopiesSimulationTest`.

**How it showed.** A member went back, and took other transfers. The exhibits showed that rollback, but the entry was a `missing-commit` that was not proven first.

**Cause.** Two looks had found the same first lost transfer: the look at a member that went back, and the look at the slots of a copy with a gap. Both began at one version, and the second was taken for the cause.

**Fix.** The second yields to the first, as it already did to a window's search.

**Test.** `VanishedRuleTest.itYieldsToTheRollbackOfAMemberToo`, and that seed.

**Cost.** None.
