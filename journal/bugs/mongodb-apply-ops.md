# MongoDB 6.0 hid what `applyOps` wrote

**Found by** a model tester of the adapters. One `applyOps` commit added 1,000 to an account on every member, a later one took it back, and the run passed.

**Cause.** The feed took a change stream for the whole history. On 6.0 an atomic `applyOps` is one oplog entry that belongs to no transaction, and streams leave
those out. They have them from 6.1 on (SERVER-64972).

**Fix.** On 6.0 the feed asks the oplog for such entries in each stretch that the stream has completed, and lists how the rows that they name differ across
each. `dbOwner` may not read the oplog, and nothing else shows these commits, so a user without `read` on `local` is refused on that release.

**Test.** `WithApplyOpsTest`. CI has no 6.0, so the query and the refusal were checked by hand on 6.0.16.
