# A wiped MongoDB set never formed again

**Found by** a model developer, when `MongoHistoryIT` failed on an overloaded machine. After a wipe of all three members nothing was committed for 90 s, and the run was inconclusive.

**Cause, inferred from the code.** The set was formed anew only if, at some member's start, no member had files. If one started before another's folder was empty, that moment never came.

**Fix.** Each member is judged at its own start. Once all three have started empty, and none knows of a set, one is formed.

**Test.** `LocalReplicaSetTest`.
