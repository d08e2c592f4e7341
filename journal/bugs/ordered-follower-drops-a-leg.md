# An ordered follower dropped a leg, and a later write hid it

**Found by** a model tester of the followers. A pipeline into etcd left out one account's write, and the right value came eight heartbeats later. The run passed, five times of five.
The report said that only what was overwritten within three heartbeats could have been missed.

**Cause.** `OrderedWrites` judged the writes that the follower made, and never asked whether the store's had come. A missing one was left to the snapshots.

**Fix.** `MissingWrites` holds the store's writes against the follower's history. One is missing if the follower still holds the value that it replaced at the second heartbeat after it was due,
and has shown neither its value nor a later one. That allows merged batches, replays and reloads. The write is left out of the follower's changes, so the usual checks name the commit.
The report's "not checked" now says for each kind of follower what is left to snapshots.

**A wrong commit on the way.** If the dropped write had put a balance back to what it was before, the row's next change seemed to undo the commit before the dropped one, which was then named.
On a borrower such a row is now an effect of the missing write.

**What is left.** A write that is overwritten before it is due cannot be told from a merged batch. One that takes back the row's change of a moment before cannot be told from a replay of that change.

**Tests.** `OrderedWritesTest.aWriteThatNeverCameIsFoundThoughALaterOneHealsIt`, and `LeftOutWriteTest`.
