# A wrong total of the store's own passed

**Found by** model testers of the core and of the verdict. The total was wrong only in the last seconds, or took longer than the run, or was empty, or lacked an account on a follower. The manual admitted that a copy which gave none passed too.

**Cause.** `TotalWatch` asked only under load, and dropped the sum under way at the close. It took any sum with no marker, and any short one of a follower, for a copy that was being filled. But the opening has seen the whole bank on every copy before the first sum is asked for.

**Fix.** Each copy owes a right total that was asked for after the load, and the close waits for the one before it. A short or empty sum is wrong. It is asked for again only if the tokens show a reload, or once on a follower with no history. A short sum and then a mere restart is inconclusive.

**Test.** `OwnTotalSimulationTest`: `aSumThatOutlastsTheLoadIsAwaited`, and the strikes `TORN_AFTER_THE_LOAD`, `NO_MARKER`, `FOLLOWER_ALWAYS_SHORT` and `REFUSED`.

**Cost.** The close can take up to two sums longer. A copy that offers a total and cannot give it in two minutes makes the run inconclusive.
