# A leg that two reads agreed was missing was forgotten

**Found** by a model that read the code.

**Cause.** With no history, a worker that sees a receipt without its leg reads again at that position. If the answer is the same, another transfer may have put the balance back, so the row was left to the audit. That misses it if the row is written again within the window, or the copy is replaced first.

**Fix.** The other members are read at that position. If one has another balance, and both show the same later heartbeat, the suspicion stays until the audit names the row. Without that heartbeat, one of them might be a deposed primary.

**Open.** Where members have their own positions, or no other answers, only the log could tell whether some transfers undid the leg. That was not built. Waiting for a member that is away was rejected on paper: the position may be collected first, and sound runs would be inconclusive.

**Test.** `SamePositionTest`. It has not been shown on real processes.

**Cost.** One read of each other member for such a row.
