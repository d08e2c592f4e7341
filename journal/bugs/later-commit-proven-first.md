# A later commit was proven first

Found by a model tester of the audit, in two ways. A torn commit and then a restore, with the audit behind, gave only the loss: proven first, and good through the restore.
A lost commit, a torn one and then a dead log gave the torn one as proven first.

**Cause.** A loss was proven by the slots alone, which show that commits are there and not that they are right. After a fork no window was searched.
And a look at the slots counted though the log had given nothing to hold them against.

**Fix.** One rule for every kind: the recorded extent of each copy, and of the log, must reach the bad commit. Windows up to the surviving heartbeat are searched as ever.
The commits after it lie in a lost window, whose positions are used again, so a second audit goes on along the new heartbeats once the loss is counted.
It searches no snapshot there, since an auditor may still hold one of the lost history under the same position.

**What went wrong on the way.** Where replies carry no position, the torn commit was found and then grouped as an effect of the loss. The loss's lower bound was the heartbeat's floor,
which lags as the audit does. It now rises to where that heartbeat was read, and a commit that is wrong in itself within the bounds is an entry of its own.

**Tests.** `FirstCommitSimulationTest`, `VerdictsTest.aLossIsGoodOnlyThroughWhatWasExaminedAndANarrowerOneTravels`.
