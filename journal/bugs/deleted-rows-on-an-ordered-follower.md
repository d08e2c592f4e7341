# An ordered follower was accused of deleting rows

**Found by** a model tester of the followers. An etcd mirror whose accounts were emptied and copied again failed as `malformed-row`.

**Cause.** `OrderedWrites` judged deletions. It also knew the store's values only from changes, so a row that came back unchanged would have been wrong too.

**Fix.** A deletion is not judged, nor does a deleted heartbeat break a run of heartbeats. A row that the store has not changed is held against the store's row.

**Test.** `OrderedWritesTest.aRowMayBeDeletedAndInsertedAgain`.
