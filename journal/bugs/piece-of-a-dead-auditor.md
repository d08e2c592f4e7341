# A wrong piece of a snapshot passed once its auditor had died

**Found by** a model that read the journal, and shown by a model tester of the core.

**Cause.** There were two. When a copy refused the rest of a snapshot, the leader threw away the tallies that it had and asked the auditors again, so a dead one's piece looked unserved. And a piece that only the log could judge was given up after 5 s, with a sentence.

**Fix.** The leader keeps its first tallies, and judges each that the second reading does not repeat. The log and the rows are asked for until `max_pause` is over, and then the run is `history-lost`.

**Test.** `PartSnapshotSimulationTest.aWrongPieceBarsThePassThoughItsAuditorDies`.

**Cost.** A right piece bars the pass too, if its auditor dies and no copy has that snapshot or the history before it.
