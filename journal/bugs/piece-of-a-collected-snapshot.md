# A wrong piece of a snapshot was dropped with the rest

**Found by** a model tester of the core. One shard of a replica's snapshot had 1,000 too much, and the other shard answered "collected". The run passed.

**Cause.** A snapshot with any piece collected was passed over, with the pieces that had been read.

**Fix.** Each piece is asked for again, which gives the auditor's first answer. If all come, the snapshot is judged as usual. Otherwise each is held against the same rows of a copy that serves that snapshot whole, and a difference bars a pass.

**Second fix.** If no copy served that snapshot whole, the pieces went unjudged, and the run passed. `PieceAudit` now holds a piece against the same rows of its own last snapshot plus its history.
Only if those are gone does it ask the other copies, for the piece alone, and then for their own last snapshot and history.
If none has either, the pass was at first barred, which ended sound runs as `history-lost`. But then nothing says which transfers came before that heartbeat, so no observer could judge the piece.
It is listed as not checked. Damage that lasts still shows in the next snapshot.
The first test of this struck one position on all copies, so with own positions it never served the wrong row. It now strikes each copy's next snapshot, and requires that the row was served.

A wrong piece is searched like a whole snapshot, within its own keys, so the run fails with the row.

**Test.** `PartSnapshotSimulationTest`.
