# A slow link to one replica lowered the load

It was a known issue, seen by a model on busy cores. With 400 ms each way, 2,062 of 3,000 transfers a second committed.

**Cause.** Busy cores were a wrong guess, and so were the readers. A window takes about eight round trips, which looked like a queue. And four windows in flight barely kept up with new ones.

**Fix.** The lead auditor measures how much later a copy answers than the nearest. That part of its lag is no queue, and more windows are in flight. The same plan then passed at 2,784 a second; slow readers may still take half of what a pass does not need.

**Test.** `PaceSimulationTest.norDoesASlowLinkToOneCopy`, which gave 57 of 100 a second before.
