# A late end of the load raised the rate

It was a known issue, seen by a model on starved cores.

**Cause.** Time under load was capped at what was due, while workers ran on under their lease.

**Fix.** The time from the first commit after that to the last counts too, with the stalls between, which workers make up. Lifting the cap altogether would count an outage at the end, and raise what a sound run needs.

**Test.** `LateEndSimulationTest`.
