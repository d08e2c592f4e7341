# A host that outlasted its run lowered the collected rate

**Found** by a model tester of fleets. One host stood still until the others had passed, and `collect` then gave a longer run.

**Cause.** Two clocks merge into the later time, and that host had gone on counting.

**Fix.** The clock of a proven run yields to none that lacks the proof.

**Test.** `FactsTest.aNodeThatMissedTheEndDoesNotLengthenAProvenRun`.
