# A late end of the load raised the rate

It was a known issue, seen by a model on starved cores.

**Cause.** Time under load was capped at what was due, while workers ran on under their lease.

**Fix.** The time from the first commit after that to the last counts too, with the stalls between, which workers make up. Lifting the cap altogether would count an outage at the end, and raise what a sound run needs.

That was not enough: on starved cores a plan of 100 a second still gave 149, as the workers' word and the order to stop were late too. Commits that go on for over half a second into the close now add their time.

**Test.** `LateEndSimulationTest`.
