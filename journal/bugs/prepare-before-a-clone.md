# A transfer that was prepared before a clone was missing from that member's history

- **Found by** a campaign on throwaway MySQL 9.6 with two-phase commit. A sound run ended as `records-lost`, after its old source had been cloned afresh.
- **Cause.** The clone carried a prepared transfer, so the member's binlog had its `XA COMMIT` and none of its rows. The reader took a prepare that no file has for another application's, and listed the commit as empty. In a later window, that could have blamed the sound member.
- **Fix.** The name tells that the transaction is a transfer, and its rows are then read from another member's binlog. If no member has them, the commit is in doubt.
- **Test.** `MysqlReplicasTest.aTransferWhosePrepareOneMemberLacksGetsItsRowsFromAnother`.
- **The first fix never ended under load.** It read the other member's last file until the server said that it was idle, which a run's heartbeats prevent. A sound run with two wiped replicas ended as `closing-incomplete`. Each file is now read only as far as it reaches when the search begins (`MysqlReplicasTest.soItDoesWhileThatMembersBinlogNeverRests`).
