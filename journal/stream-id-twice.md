# A stream id can come twice when the log and a worker go back together

**Found** in the project's own manual, which puts it at once in 340 times. **Open.**

**Cause.** With every disk of the harness gone back, a worker can only skip a random number of epochs, and may end on a forgotten one.

**Tried.** The store is a witness too: once both nodes of a pair have restarted, a worker can read a stream's slots before it claims the id, and pass over it if any has a row.
That passed its own test and the simulation. It changes the timing of the simulation, and was not tried beside the latest changes to the log, so it is not in.

**Test.** `ForgottenIdTest`, expected to fail.
