# A first host that crashed never undid its fault, and ran old commands again

A model tester of fleets found both. What was in force was only in memory, so a member stayed paused after the run. A rejoin applied every past
episode that had no end, and so repeated each of the user's own actions. A model reader suspected that a replacement would run the hook again,
since only the hook's log told of it.

Now a restart first ends what [its book](../deeds.md) has in force, and begins nothing that the book knows of. A node that was wiped or damaged
is only kept down. A replacement has the same knowledge from the other hosts.

Tests: `InjectorTest.aRestartEndsWhatWasInForceAndRunsNoCommandTwice` and the two after it, `RejoinTest`.
