# The search waited by the wall clock

A lead from a model reader, then shown by a model tester: with a copy down, the leader's clock stepped back just after a failed check. The window was never searched, and no commit was named.

**Cause.** Four waits compared times that were meant for the report. A step forward cut them short instead: our log was blamed for a loss, and a wrong read could be called damage by another leader's clock.

**Fix.** They go by the loop's clock. Each node notes when it first had an exhibit, so a new leader still need not wait again.

**Test.** `ClockSimulationTest`.
