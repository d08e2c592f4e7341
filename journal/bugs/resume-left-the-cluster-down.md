# `--resume` gave up before it had restarted the members that the dead run had killed

**Found** by a model tester of the operator's tools. It exited 2 with "cannot use MongoDB", and the replica set stayed down.

**Cause.** The campaign asked the store whether it is sharded before it took up the old folder.

**Fix.** The old faults are ended before anything asks the store. The store then gets `pass.max_pause` to answer, since its members have only just started.

**Test.** `SavedFindingsTest` shows the order of the steps. The wait for the store has no test of its own.

**Cost.** A resumed campaign whose store stays down is refused that much later.
