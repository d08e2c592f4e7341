# A lost heartbeat hid behind ones that nobody heard of

**Found** in the project's own journal, as reasoning. A new simulation showed it: the store loses its last acknowledged heartbeat, and a process commits three in its place, gets no reply, and dies.
Five of six runs passed.

**Cause.** The next term begins above the lost one's end, so the terms seem to lie on one chain. No term covers the ordinals between.

**Fix.** The audit reads those heartbeats anyway, in each member's history. It now keeps the ones that lead to an acknowledged heartbeat and that no term tells of, as the fact `Unanswered`.
One that has the ordinal of a term's last heartbeat, and is another, is a fork. They are not kept as terms, because the process that sent them may yet turn up with a term over the same ordinals.

**Test.** `ReplacedHeartbeatSimulationTest`.
