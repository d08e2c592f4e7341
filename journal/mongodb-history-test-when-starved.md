# `MongoHistoryIT` fails on a starved machine

**Found by** a model developer, in repeated runs of the test on overloaded machines: 1 of 24 failed. **Still open.**

**What was seen since.** On two cores of an overloaded machine, both cases failed. In one, no transfer had committed after 2 minutes.
In the other, none committed between the backup and the restore, so nothing was lost, and the run rightly named no loss.

**Cause, as far as it is known.** The faults strike at fixed times, and the test takes for granted that transfers commit before them. The output of the first
failure was not at hand, so it may have had another cause.
