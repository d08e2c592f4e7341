# A torn commit that readers had listed passed

Found by a model tester of the record. The replica was wiped before a delayed audit got there.

**Cause.** Readers left what a copy stores to the audit, and the audit skipped the gap.

**Fix.** A first list that the copy's own history can no longer confirm is held against another copy's between the same heartbeats, unless the copy had a break in it. A row that was stored wrong and then overwritten stays a suspicion.
Keeping every torn list open was rejected: the commits that fill a sound copy again look torn too, and lie in just such gaps.

**Test.** `MendedPastSimulationTest` with `REPLACED`, `ReadersTest.damageThatIsOverwritten…`.
