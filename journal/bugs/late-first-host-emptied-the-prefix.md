# A replaced first host emptied a finished run's rows

**Found by** a model tester of the core, once.

**How it showed.** A fleet's first host was wiped, and returned just as the run ended. It claimed the prefix again, which removed the rows that the run had left, and then waited for hosts that never came.

**Cause.** With an empty folder and no host at work, the first host took itself for the start of a new night, and claimed at once.

**Fix.** It claims only when a quorum of hosts answers, which a run needs anyway.

**Test.** `EntranceTest`.

**Cost.** A store that refuses the claim says so only once most hosts are up.
