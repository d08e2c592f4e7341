# Transfers were committed on a read-only replica

**Found by** a model tester of own ledgers, whose `write_endpoint` led to a MariaDB replica. The run then accused the store. A model tester of the stores got the same with no pooler, from a planned switchover.

**Cause.** The endpoint could lead to any member, and `read_only` does not stop root.

**Fix.** It must lead to a member that takes writes. A pooler may turn later, or a source be demoted, so each transaction's last statement also tests `read_only`.

**Cost.** One more round trip for a transaction that is refused, or that ends in an `INSERT`.

**What is left.** A superuser's commit goes through if `read_only` is set between the test and the `COMMIT`. MySQL's `super_read_only` stops that too. MariaDB has none, so there the two are one statement, with only the server's own delay between them.

**Test.** `LedgersOnServers.aWriteEndpointThatIsAReplicaIsRefusedAndTakesNoCommitOfASuperusers`.
