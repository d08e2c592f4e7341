# A logged statement made money through a view, and the run passed

**Found by** a model tester of MySQL. On a replica, a session with `binlog_format = STATEMENT` added 500 to an account through a view, and took it back in its next commit.

**Cause.** A statement that named none of the run's tables counted as an empty commit. A Galera node's commits outside the cluster had the same hole.

**Fix.** Such a commit is passed over only with a reason. Either MySQL's event lists the databases that it opened, and the run's is not among them, or another member has applied it, and so logged its rows. Until then the history is not served.
Treating every such statement as unreadable was the first idea. It would have made any run beside `pt-table-checksum` inconclusive. Asking the catalog what the target is fails too: the manual's login cannot see other databases.

**Cost.** MariaDB lists no databases. There, another tenant's write as a statement that reaches no second member makes the run inconclusive. That is still open for a Galera cluster of one node, as `GaleraNeighboursIT.aStatementOnAnotherTableIsPassedOverOnASingleNode` shows. A login that sees every database could tell a table from a view.

**Test.** `ReplicatedServers.aStatementThroughAViewIsPassedOverOnlyIfAnotherMemberLogsItsRows`, `GaleraNeighboursIT.aStatementThroughAViewOutsideTheClusterIsNotPassedOver`.
