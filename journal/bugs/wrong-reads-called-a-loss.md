# Empty or outdated reads were called a loss

**Found by** CI's selftest on busy cores, and shown at will by a model tester of the core.

**How it showed.** A replica that answered with no rows, or with old ones, for over 700 ms got `lost-history` at an innocent commit. With old rows it was even "proven first" and "exact".

**Cause.** `LapseExaminer` took two plain reads for stored state, and nothing could take an exhibit back.

**Fix.** An exhibit lists the reads that it rests on, and a `Retraction` of one removes it. `Rereads` keeps asking the member. The read was wrong if the member has the rows again in the same life, or if its own history goes on while its rows lack old heartbeats.

Voiding every loss of a copy that misreads was not built: a member that really goes back gives wrong reads too, and would lose its exact commit.

**Test.** `LastingReadFaultSimulationTest` (15 of 24 schedules failed before), `RetractionTest`.

**Cost.** A failed run can close up to 10 s later, if a member that seems to have lost commits also misreads, or has no history.
