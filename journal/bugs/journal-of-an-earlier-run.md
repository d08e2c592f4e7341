# A lagging reader behind a balancer showed the last run's cuts

**Found by** a model tester of the journal. One of two standbys behind a named balancer still had the previous run's tables, and the sound run failed as `wrong-read`.

**Cause.** The opening waits for each listed server, but it cannot reach all the servers behind a balancer. Snapshots were held back by their heartbeat. Positions and history were not, and every run numbers its cuts from 0.

**Fix.** Each such read first asks, in the same transaction, whose tables the reader has. That is the claim's holder, or with triggers the id of the table of cuts. A reader that differs from the writer has not got that far yet.

**Cost.** One small query for each read of a balancer's history. A process that starts while there is no writer cannot read that history until there is one.

**Test.** `JournalOnServers.aBalancersReaderGivesNoHistory...`.
