# An etcd member that skipped entries got the sound copies blamed

**Found by** `EtcdHistoryIT.blamesTheMemberThatSkipsRaftEntries`, in two runs of six on a loaded machine.

**Cause.** The workers reached the member that had skipped, and the heartbeats did not. It acknowledged transfers that the others refused, which was found as their loss, and load stopped.
A member that lacks heartbeats is compared with the others only after 3 s, and only as its position rises. With no load, it never rose again. The newest changes to lenders and positions were suspected first, and had no part in it.

**Fix.** It is compared if it has risen since the last comparison.

**Test.** `MissingHeartbeatsTest`.
