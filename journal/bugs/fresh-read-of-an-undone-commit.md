# A fresh read of a commit that a failover undid was called wrong

**Found by** a model tester of [the workers' new checks](workers-took-made-up-rows.md), before their release, with a mock store.

**Cause.** Only the first member's tail token could excuse the read. That member was a replica, which took nothing back. The old leader had given the read, from commits that it never acknowledged.

**Fix.** Any member's changed tail excuses it. Each must first show a later heartbeat, since a deposed leader learns of its loss late.

**Test.** `AnyMemberTest`.
