# A replaced first host left a member paused

**Found by** a model tester of fleets. The first host died while it held a member paused, and was started with an empty disk. It waited for `ready`, gave up, and never ended the pause. `clean` on another host then exited 0.

**Cause.** An empty folder was taken for the start of a run, before the other hosts had been asked. And `clean` spoke only of the faults of its own host.

**Fix.** After each failure of `ready`, the first host asks the others, and stops waiting if their run is under way. To move the wait behind the joining was rejected: that needs the store, which may not answer before it is ready. `clean --out` also names the faults on members that the folder has heard of.

The same tester found two more of this kind:

- A replaced host that had joined dated its faults only once a leader reached the store, so a fault that kept the store down never ended. While a fault is in force, it now also takes the time from a leader whose clock moves.
- A second start in the same folder skipped `ready`, though the first had given up on it, and loaded an unwell cluster. Only a folder that is in a run now skips it, and the first start's reason is not held against the next.

**Test.** `LostHostIT`. In the tester's script the run now passes, though its pause of 10 s lasted 36 s, as it does with no `ready`. That was not traced.

**Cost.** Another host's folder cannot know that the first host ended a fault after both had died, so `clean --out` there still exits 3.
