# A group in which all write was not tested at its default consistency

**Found by** a model that read [this journal](../gtid-positions.md).

**Cause.** A member shows its own commit, and may lack one that was acknowledged before that was sent. MySQL allows this, and the rule for reads did not. So all writers used `BEFORE`.

**What failed.** `BEFORE` was taken out, in the hope that `GroupSnapshots` is enough. A run in which each applier was held up in turn failed as a `wrong-read`.

**Fix.** An adapter can say of a commit that its member may show it early. Such a commit proves nothing about earlier ones on that member, and still does on the others. Heartbeats keep `BEFORE`, as snapshots are placed by them.

**Tests.** `WorkerReadsTest.unlessItTookThoseItselfAndItsStoreShowsSuchCommitsEarly`, `MysqlGroupTest`.

**Cost.** Through a `write_endpoint` the member is not known, so in such a group that one rule is not applied.
