# A replaced first host left a member paused

**Found by** a model tester of fleets. The first host died while it held a member paused, and was started with an empty disk. It waited for `ready`, gave up, and never ended the pause. `clean` on another host then exited 0.

**Cause.** An empty folder was taken for the start of a run, before the other hosts had been asked. And `clean` spoke only of the faults of its own host.

**Fix.** After each failure of `ready`, the first host asks the others, and stops waiting if their run is under way. To move the wait behind the joining was rejected: that needs the store, which may not answer before it is ready. `clean --out` also names the faults on members that the folder has heard of.

**Test.** `LostHostIT`. In the tester's script the run now passes, though its pause of 10 s lasted 36 s, as it does with no `ready`. That was not traced.

**Cost.** Another host's folder cannot know that the first host ended a fault after both had died, so `clean --out` there still exits 3.
