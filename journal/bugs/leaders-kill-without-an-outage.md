# A leader's kill had an outage of 0, and a shard's leader no kind

**Found** by model testers of 0.4.0.

**Cause.** An outage went only to the faults during which it began, so a leader that was killed after its standbys got none. And only an unsharded store's leader was looked up.

**Fix.** A fault that strikes a leader in an outage gets the rest of it. Other faults do not, as nothing shows that they lengthened it. Each set's leader is looked up.

**Test.** `RecoveryTest.aLeaderThatIsKilledInAnOutageHasTheRestOfIt` and `FaultKindTest`.
