# A sound night outgrew its own proof

**Found by** a model that read the design, and shown by a model tester of the limits.

**How it showed.** After about 450,000 unanswered transfers the facts no longer fitted a frame of 64 MiB, so the pass could not be handed on.

**Cause.** The proof listed each such transfer whole, as JSON. The leader also built that list in every tick in which a duty was still open.

**Fix.** `Settlements` keeps [only outcomes and versions](../one-lifecycle-for-checks.md), and is built once. It still reads the list that earlier releases stored. The proof has 1 MB of those outcomes at most, and [the log's disks have the rest](../what-grows-on-the-leader.md#the-proof).

**Test.** `SettlementsTest.aMillionUnansweredTransfersTakeAFortiethOfAFrame`, and `ProofTest`.

**Cost.** The stored form of the proof has changed, so 0.6.0 cannot read the facts of a newer run.
