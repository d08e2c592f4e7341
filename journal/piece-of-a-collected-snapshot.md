# A wrong piece of a snapshot was dropped with the rest

**Found by** a model tester of the core. One shard of a replica's snapshot had 1,000 too much, and the other shard answered "collected". The run passed.

**Cause.** A snapshot with any piece collected was passed over, with the pieces that had been read.

**Fix.** Each piece is asked for again, which gives the auditor's first answer. If all come, the snapshot is judged as usual. Otherwise each is held against the same rows of a copy that serves that snapshot whole, and a difference bars a pass.

**Left.** Such a difference gives `unexplained` and no finding, as the search needs a whole snapshot. If no copy serves that snapshot whole, the pieces go unjudged.

**Test.** `PartSnapshotSimulationTest`. `aWrongPieceDoesNot` is expected to fail.
