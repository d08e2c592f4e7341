# A halted copy's error put a password in the report

**Found by** a model tester of the operator's tools, with an adapter whose `halt` quoted the store's password. It was in the terminal, the reports, the facts and the evidence.

**Cause.** An adapter's errors are masked where they come in. What a copy says of its own mishaps is no error, and went into a finding as it was. Reports leave a finding's words alone, so that a password cannot alter a commit.

**Fix.** The audit masks those words where it takes them, for every adapter. Later would be too late: `collect` may run where no secret is known.

**Test.** `HaltedFollowerSimulationTest`.
