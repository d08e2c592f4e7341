# A run with a journal wrote to a source that was made read-only

**Found by** a model tester of the journal, with an administrator's login on MariaDB. In a switchover by the book, the run made about 50 commits on the old source. They stopped its replication, and the run failed as `lost-history`.

**Cause.** `read_only` does not stop such a login. The binlog's adapter [tests it as it commits](write-endpoint-on-a-mysql-replica.md), but the journal only asked twice a second which endpoint takes writes.

**Fix.** That statement is now the key `commit` of the dialect `mysql`, which both adapters use. The journal commits every write with it, also a heartbeat, a fill and the trimming of cuts. A statement that makes or drops a table commits by itself, so the role is asked just before it.

**Cost.** On MySQL and MariaDB, each transaction has one more round trip, which turns `autocommit` off again.

**Test.** `JournalOnMariaIT.aLoginThatMayOverrideReadOnly...`.
