# A run could not pass once the readers' address led to the writer

**Found by** a model tester of the journal. After the failover of a writer with one reader, both addresses led to the promoted server, and the run was inconclusive.

**Cause.** The kind `postgresql` took a second address that takes writes for a deposed primary. The other kinds with a journal had the same mistake for an address that is not named in `balanced_readers`: a process that started then found two writers.

**Fix.** Two addresses are two servers only if they answer with different identities. An address that is named in `balanced_readers` is never chosen for writes.

**Cost.** None.

**Tests.** `TriggerJournalTest.aReadersAddressThatLeadsToThePrimary...` and `JournalOnServers.twoAddressesOfOneWriter...`.
