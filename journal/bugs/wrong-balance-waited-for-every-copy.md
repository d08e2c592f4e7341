# A wrong balance was not reported while another copy was down

Found by a model tester of the core. It was reported after a minute, or never.

**Cause.** It was proven only by a window that all copies had passed.

**Fix.** After 6 s, a sound snapshot and history of its own copy prove it.

**Test.** `WrongBalanceBesideAnAbsentCopySimulationTest`.

**Cost.** None.
