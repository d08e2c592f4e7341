# A torn commit after a loss had no entry

**Found by** a model tester of the verdicts.

**How it showed.** Just after a failover that lost commits, one replica dropped a leg. Its drift was in the report, and in no entry.

**Cause.** A loss took in everything later on its copies, as one answer of a history can mix commits from before and after.

**Fix.** It takes in such a commit only while the copy has not listed it a second time.

**Test.** `RelationTest.aLossExplainsALaterTornCommitOnlyIfThatWasListedJustOnce`. **Cost.** None.
