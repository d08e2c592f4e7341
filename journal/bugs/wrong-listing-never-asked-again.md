# A wrong listing stood as a wrong commit

Recorded in the project's own journal, as one run in 10,000. A model developer made it happen in 9 of 10: a copy leaves a row out of one listing and goes down,
and the auditors die once they have blamed it. The report said `missing-leg`, proven first, of a sound commit.

**Cause.** Only the search of a window asked a copy again. The next leader had no capture, read the window anew, and got the right answer. So the window passed,
nobody searched it, and the first leader's exhibit stood.

**Fix.** Any leader asks about each step that was filed with no second answer, until it has one. The close waits for that once the copy is back.
At first it did not wait, and 13 of 30 runs ended before the answer came. Cutting off only the leader never showed the bug, as the other auditor asked for it.

**Test.** `LostSearchSimulationTest`.
