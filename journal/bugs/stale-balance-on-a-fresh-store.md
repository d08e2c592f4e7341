# Stale balances passed on a store that promises fresh reads

Found by a model tester of the core. Five of the workers' reads were answered from the state of 2 s before. Their transfers were refused, and the run passed.

**Cause.** A balance was cleared if any kept history had it. Freshness was checked only in the read-backs of a few transfers.

**Fix.** A fresh balance is looked for only in the history after the window that was verified when it was read. Each node also remembers its last acknowledged write to each account, and suspects a later read that gives the balance from before that write.

**What was rejected.** The last heartbeat would be a tighter bound, but a commit can lie before it in history and still be unacknowledged and unseen. Only in a verified window is every outcome known.

**Test.** `MadeUpReadsSimulationTest.aFreshReadMayNotGiveTheBalancesOfSomeSecondsAgo`.

**Cost.** A table of up to 131,072 writes in each worker node.

**Still missed.** A read with no position that is only a few seconds stale, in accounts that only other nodes wrote or that change several times a second.
