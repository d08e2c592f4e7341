# An outage that ran into the end of the load was cut off there

**Found** by two model testers, against their own clients' records. 20 s counted as 2 s, and `max_outage` was met.

**Cause.** A gap between commits counts as load until it has lasted 5 s. So the load could end inside one, and nothing measures outages during the close.

**Fix.** `LoadTimer.isOver` ends the load only once a transfer has committed within half a second of its end. Otherwise the gap becomes a pause like any other: it is measured, made up, and held against `max_pause`.

**Rejected.** Measuring on through the close. No worker sends then, so the end of the outage would be a guess from heartbeats.

**Cost.** Such a run lasts longer by the load that it makes up.

**Test.** `OutageSimulationTest.oneThatBeginsShortlyBeforeTheLoadIsDueToEndCountsWhole`.
