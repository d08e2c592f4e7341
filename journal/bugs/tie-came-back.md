# A sound member was called renumbered

A seed of the simulation showed it, once the readers' timing had changed.

**Cause.** While only two members were read, the reply broke their tie against the sound one. The exhibit of all three put that right, but was beyond the cap of twelve. So another node's shorter one came back. A wrong guess was that the tie itself had to go.

**Fix.** An exhibit that outvotes the reply is kept.

**Test.** Seed 169 of `RunSimulationTest.eachBugIsOneExactEntryThatReplays`.
