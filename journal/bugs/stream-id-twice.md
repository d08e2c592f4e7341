# A stream id came twice when the log and a worker went back together

**Found** in the project's own manual, which put it at once in 340 times.

**Cause.** With every disk of the harness gone back, a worker could only skip a random number of epochs, and might end on a forgotten one.

**Fix.** The store is a witness too. Once both nodes of a pair have restarted, a worker reads a stream's slots before it claims the id, and passes over it if any has a row.
If a log disk with the forgotten stream turns up later, [its mark](log-begun-anew.md) tells the two apart.

**Second fix.** That left a stream with no slot in the store, which the audit's progress or a mark could still name. The skip now begins above every epoch in the facts.
Raising every worker's range at all times was rejected: with 100 log groups an open moves the epoch by up to 600, so restarts all over a fleet would use up the million epochs in a night.

**Left.** A stream that nothing remembers can lend its id. No report can show both.

**Test.** `ForgottenIdTest`.
