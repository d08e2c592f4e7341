# Bounds ended before the fault

**Found by** a model that reviewed the design, and shown by a model tester of the verdicts.

**How it showed.** Under `audit_delay`, a damaged index or a lost marker got a `bad_at` that lay before the fault by the whole delay. With the first member away, any upper bound could be a second short.

**Cause.** Nine places took how far the audit had read, or a heartbeat's floor, for "now". Both are lower bounds. A later pass guessed by equal numbers which of them to hide.

**Fix.** What is seen at no known position is filed with no upper bound. `UpperBounds` supplies it, from a heartbeat that the leader sent after it heard of the exhibit. The guessing pass and `RowWatcher`'s own polling are gone; the marks that older evidence holds are still heeded.

Storing the next heartbeat's ordinal in each exhibit was not built: a node that is cut off does not know it.

**Test.** `UpperBoundSimulationTest`. `BookkeepingSchedule` now checks the upper bound too.

**Cost.** A bound comes a heartbeat or two after its entry, and is wider by as much. With no member to give it, the close waits 5 s.
