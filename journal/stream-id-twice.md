# A stream id came twice when the log and a worker went back together

**Found** in the project's own manual, which put it at once in 340 times.

**Cause.** With every disk of the harness gone back, a worker could only skip a random number of epochs, and might end on a forgotten one.

**Fix.** The store is a witness too. Once both nodes of a pair have restarted, a worker reads a stream's slots before it claims the id, and passes over it if any has a row.
If a log disk with the forgotten stream turns up later, [its mark](log-begun-anew.md) tells the two apart.

**Left.** A forgotten stream that has no slot in the store either. If it had commits, the store went back, which the heartbeats show.

**Test.** `ForgottenIdTest`.
