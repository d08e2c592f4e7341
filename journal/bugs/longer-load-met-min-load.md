# A store far below `min_load` passed while a standby was away

**Found** by a model tester of the stores. A store that took 29 of 100 transfers a second passed, because its standby was down for 35 s.

**Cause.** Load goes on until each copy has been read enough. All of its transfers counted against what the planned `duration` needed.

**Fix.** The need grows with the time under load.

**Test.** `ProverTest.aLoadThatWentOnLongerNeedsMore`.
