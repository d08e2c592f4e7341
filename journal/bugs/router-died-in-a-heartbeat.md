# A router that died in a heartbeat stopped the audit for a minute

**Found** by a model tester of the shards. Another, of the stores, saw such transactions stay open after a primary had stalled for 7 s.

**Cause.** The heartbeat's transaction stayed open on its shard, and kept the row locked until the server's limit of 60 s. Only the dead router could have aborted it.

**Fix.** The session of any transaction that got no answer is ended, in the background, through whichever server answers. Its outcome stays unknown, and is settled as before.

**Test.** `AbandonedSessionsIT`.
