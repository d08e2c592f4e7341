# The bounds of the first member's skip ended too early

**Found by** a sweep of fresh seeds under the stricter oracle.

**How it showed.** With own positions, the first member skipped 135247. The entry named the right commit on another member, and gave the bounds (132436, 132437].

**Cause.** Such a commit is sorted just after the heartbeat before it, and that stand-in was printed as `bad_at`. The oracle had checked only the lower bound.

**Fix.** The upper bound is the first member's next heartbeat.

**Test.** `UnplacedTransferTest`.

**Cost.** None that shows.
