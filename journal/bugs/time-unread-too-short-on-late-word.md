# The time unread could be too short, if a reader's word of the time was always late

A model's [independent check](../independent-promise-check.md) found figures that were 2 s too short. Waiting for the time to settle had cured only word that was late at first.

**Cause.** A node knows the run's time only from messages, so its clock is behind by their least delay. The first read after an outage was dated that much too early, and the outage seemed shorter.

**Fix.** `TimeLag` asks the lead auditor for the time, or a node that has asked. The time at which the question left was no later than the answer says, which bounds the lag. A sweep is dated by that bound where it ends a gap, and by the node's own clock where it begins one. No sweep is dated before an answer has come.

**Tests.** `TimeLagTest`, and `ReadersTest.itIsNotShortenedByReadersWhoseWordOfTheTimeIsAlwaysLate`.

**Cost.** One call from each auditor, and further ones up to 30 s apart while its lag may be over 25 ms. Behind a slow link the figure grows by that link's round trip.
