# A list with half a transfer was forgotten

It was a known issue, from a model that had worked on the readers.

**Cause.** The list was asked for again once, from memory, and a failure dropped it.

**Fix.** On an atomic copy it is a saved suspicion. The first version held only the torn commit, and left a suspicion open on a sound store, where a failover came between two partitions' answers. It now holds each partition's last change too, by which a failover shows.

**Test.** `ReadersTest.aChangeThatOneListLeavesOutIsCaughtThoughTheSecondListFails`, which now has one partition: with four, its fault failed the first list too. `WrongAnswerSimulationTest`.

**Cost.** None on a sound store.
