# A pause far longer than `max_pause` passed

**Replaced** by [dating commits](../dating-commits.md), which also ends what was left here.

Two model testers found it, one of the core and one of the audit. With the workers paused for 20 s and the store standing still for most
of that time, the report listed a pause of 17 s, the limit was 6 s, and the run passed.

The leader counted only the part of a pause in which it reached the store, and the launcher only the part in which no leader did. Each
moment with the store in reach reset the launcher's count.

Now the leader also judges every pause in the run's clock whole, even one that is over. It does so at the close, or after 3 s with the store
in reach: a leader that was cut off has counted a pause of its own while its successor led the load, and needs a moment to get the
successor's clock. The launcher counts from when load last moved, which covers a pause that is partly without a leader.

Tests: `LongPauseSimulationTest`, and `WatchdogTest.aMomentWithALeaderDoesNotEndAPause`.
