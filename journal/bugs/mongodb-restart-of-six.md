# A restart of MongoDB 6.0 left commits checked by snapshot only

**Found by** nobody in a run: it was recorded in [the project's own journal](../gaps-in-history.md). A model developer then staged it: with the auditors paused,
one commit made money and the next took it back, and all three members were restarted. The run found nothing. It now names the first of the two.

**Cause.** 6.0 drops its snapshots at a start. The oplog still has the commits, but not what their rows held before, and a row history must give both.

**Fix.** For the history alone, those values come from each row's previous entry in the oplog, which is read backwards once. Reads of rows still say "collected".
If one row's entry is gone, nothing before its commit is served: a second hole in one history would count as a loss.

**Wrong guess.** That any kill shows it. A member still serves the snapshots since its last checkpoint, so the case needs an `fsync` first.

**Not taken.** A history with no earlier values. The members' oplogs are copies of each other, so comparing them shows nothing.

**Test.** `DroppedSnapshotsTest`. CI has no 6.0, so the query was checked by hand on 6.0.16.
