# A replaced first host was refused by its own run

- **Found by** a model tester.
- **What happened.** Every host of a fleet on a real store was lost, and the first came back with an empty disk at the same time as the others. It exited with status 2, because the prefix was in use.
- **Cause.** The first host joins a run that has nodes at work, and otherwise founds one. The others were still waiting for their quorum, so it saw no node at work, and tried to claim the prefix of the run that they were waiting with.
- **Fix.** If the waiting hosts and the first make a quorum, and the store says that their run holds the prefix, the first host offers that run. While the store does not answer, it claims nothing.
- **Test.** `EntranceTest.aReplacedFounderThatComesBackWithTheOthersClaimsNothing` was a known issue, and now also requires that the host enters the run. It was not tried on real programs.
- **Cost.** One read of the store. If so many hosts have lost their disks that the rest are no quorum with the first, it is still refused.
