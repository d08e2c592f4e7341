# A check failed while its table was rewritten

**Found by** a model tester of ledgers. A migration widened a column of the postings, and a sound ledger failed as `failed-check`.

**Cause.** To an older snapshot a rewritten table looks empty, and only the run's three tables were locked before the snapshot. The same emptiness could hide a real failure.

**Fix.** After a query, the tables that it has locked are compared: as the snapshot's catalog has them, and as they are now. If one has another file or other partitions, or is new, the try fails and is made again. Locking first was rejected: nobody knows beforehand which tables a query's functions read.

**Test.** `OwnChecksTest.aTableThatIsReplacedAfterTheSnapshotGivesNoAnswer`.

**Cost.** One catalog query for each try.
