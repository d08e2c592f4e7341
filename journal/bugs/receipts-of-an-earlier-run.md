# An earlier run's receipts stood for this run's

**Found by** a model tester of the followers, with a pipeline that does not carry a `TRUNCATE`. In a second run an ordered follower got no receipt at all, and passed.
A sound atomic follower with no history failed as `missing-commit` at the first transfer.

**Cause.** Every run began with the same stream ids, and so the same slots. With the same seed, it wrote the same receipts too.

**Fix.** The opening reads the followers' slots, and picks the widest range of epochs that none has, from a random start. That range is a fact, and is in every order
to the workers. Every slot of this run is then its own, so slots are now checked on a used follower too. An old receipt that arrives late is no invention.

**Cost.** A follower that is never emptied gains slots with each run.

**Not taken.** A run's mark in each receipt changes a format that pipelines and evidence carry, and a receipt whose mark is damaged would pass for an old one.
Remembering the old values cannot work when the new receipt is the same text.

**Tests.** `SecondRunSimulationTest`, `EpochRangeTest`, `InventionsTest.anEarlierRunsReceiptThatComesLateIsNoInventionAndExcusesNone`.
