# A slow fault damaged a further table, and the run passed

**Found by** a model that read the design, and shown by a model tester on PostgreSQL.

**How it showed.** A fault's command struck under load, took 12 s, and then added 1 to a purse. The close waited for the command, and the run passed.

**Cause.** `StatementWatch` fixed its heartbeat when the closing began, and was then done for good. `TotalWatch` had the same mistake. Both, and the comparison of a ledger's tables, also stopped at any obstacle to a pass, and a wrong total was filed only once the intent log had been checked beyond it.

**Fix.** [All side checks have one lifecycle](../one-lifecycle-for-checks.md), and none needs the log.

**Test.** `LastHeartbeatSimulationTest`. Five of its six cases failed before.

**Cost.** The last statements start after the last heartbeat, and no longer beside the closing of the log. A new leader asks them again.
