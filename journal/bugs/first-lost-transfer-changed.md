# A copy that was seen to lack a loss became "not examined"

Found by seeds 9600050 and 9600056 of the simulation. The follower was seen to lack the first lost transfer, and then went away.

**Cause.** Several lost transfers shared a position, or had none. The last count took another of them for the first, and dropped what the copies had shown of the earlier choice.

**Fix.** Of two that are equally early, the one that is filed stays.

**Test.** `FirstCommitSimulationTest.aCopyThatWasSeenToLackTheLossStaysBlamedWhenItGoesAway`.
