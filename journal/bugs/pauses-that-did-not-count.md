# A pause could outlast `max_pause` and pass

**Found by** a model that read the verdict's code.

**Cause.** A wait for free slots had three more minutes, so that a lagging follower would pass. And one leader's proof discharged another's objection to a pause by its code alone, even if the merged facts had that pause.

**Fix.** Every pause counts. The limit is among what a run owes, so the verdict holds the merged pauses against it. Of two overlapping pauses the shorter is still kept, which is right: each ends at a commit that its leader heard of.

**Test.** `BorrowerSimulationTest.thatPauseMayNotOutlastThePlansLongest` and `VerdictsTest.aPauseThatWasTooLongStandsWhoeverElseProves`.

**Cost.** A follower that fills every slot needs a `max_pause` above its lag.
