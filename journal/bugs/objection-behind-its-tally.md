# A reader's objection came after the verdict

**How it showed.** After a change of timing, a seed of `BorrowerSimulationTest` passed a run in which an unordered follower had made up a receipt.

**Cause.** Such a slot may be an earlier run's, so its reader tallies it as sound and notes a reason against a pass. The tally went straight to the leader, and the reason with the next beat.
While idle heartbeats swept the slots, the reason had a head start. Once [only the closing scan](damage-at-rest-in-one-entry.md) read them, the proof could be complete first.

**Fix.** The reason travels with every tally of that reader (`ObjectingNetwork`). Waiting two beats before a pass lost, by reasoning: it narrows the race, and does not end it.
