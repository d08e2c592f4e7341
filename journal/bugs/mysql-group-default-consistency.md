# A group in which all write is not tested at its default consistency

**Found by** a model that read [this journal](../gtid-positions.md). **Still open.**

**What was tried.** The writers' `BEFORE` was taken out, in the hope that `GroupSnapshots` is enough. Two runs with one slow applier passed. One in which each applier was held up in turn failed as a `wrong-read`; with `BEFORE` it passed.
A member showed its own commit, and lacked one that had been acknowledged before that was sent. MySQL allows this, and the rule for reads does not.

**What would fix it.** A way for a copy to say that it does not keep that order, which the readers and their evidence would have to follow.

**Test.** `ReplicaArrangementTest`, expected to fail.
