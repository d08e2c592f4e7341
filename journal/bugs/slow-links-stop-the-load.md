# With every link slow, the load stands still

**Found by** the simulation. **Open.**

With 800 ms added to every message between the harness's nodes, six of six sound runs were still in their load after 240 s, with under 100 commits. The one that was looked at reported a single pause of `quorum-lost` from the start of the delay.

By reading, a worker gives the log a fixed second to answer when it opens a stream (`LogCalls.READ_TIMEOUT`), and the round trip takes 1.6 s. No fix was tried. Why `pass.max_pause` does not end those runs is not known.

**Test.** `SlowLinkSimulationTest.andItsLoadEndsIfEveryLinkIsSlow`, expected to fail.
