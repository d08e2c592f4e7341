# With a journal, a replica that kept or repeated a transfer passed

**Found by** a model tester of the journal. A semi-synchronous MySQL source died with a transfer that its replica never got. The run fenced that transfer, the old source recovered it and rejoined, and the run passed with wrong balances there. A MariaDB replica that applied a transfer twice passed too.

**Cause.** Such a transfer brings its own journal row, which no heartbeat ever cuts. Every snapshot of a reader undid all of its journal, so the transfer was undone for good.

**Fix.** A transfer that a further cut has passed over, and that the writer lacks, is no longer undone. [The design](../kept-commits.md) has the options.

**Cost.** A snapshot that the audit reads lists the journal's ids twice. If a commit slipped past a heartbeat, the writer is also asked for it.

**What is left.** The finding is a `damaged-row` on that copy, with the transfer's accounts and bounds. The copy's history is the writer's cuts, so it has no commit to name.

**Tests.** `JournalOnMariaIT.aTransferThatOnlyAReplicaHas...`. `JournalOnServers.aCommitThatSlipsPastAHeartbeat...` holds the sound case.
