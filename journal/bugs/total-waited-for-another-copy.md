# A wrong total gave no finding while another copy was down

**Found by** a model tester of the core. One replica was killed for good, another gave a torn total, and the run was inconclusive with no word of it.

**Cause.** A wrong sum was filed once the progress had passed it, and the progress waits for every copy.

**Fix.** It waits only until the rows of the copy that gave it have passed.

**Test.** `OwnTotalSimulationTest`, with `TORN_WHILE_ANOTHER_COPY_IS_DOWN`.

**Cost.** None.
