# A deleted binlog passed as a state transfer

Found by a model tester of Galera. A stopped node's binlog was deleted, and its folder given to `chown -R`. About 1,300 versions went unchecked, and the run passed.

A table's `CREATE_TIME` was the proof of a state transfer. It is a file's change time, which `chown`, `OPTIMIZE TABLE` and `ALTER TABLE` also move. And any jump
in the numbers after a restart was named a crash, also where one file had been taken out.

A donor rotates its binlog and sends the new file, so a joiner has a file that a rotation began and nothing ended. That file now gives `historyBegan`, and nothing
above it is excused. A jump is a loss if the files' numbers, rotations or GTID lists show that one is gone.
At first it excused all up to the next commit in the binlog, and a run passed in which only the joiner's own file was deleted.

That alone made a real transfer by mariabackup inconclusive: its joiner deletes the donor's file. So tables that were all written after the server started, and before it
began its oldest binlog, count too. A `chown` comes before the one or after the other. Galera's counters and `wsrep_start_position` were looked at, and tell nothing.

Tests: `GaleraNeighboursIT.aBinlogThatIsDeletedIsNoStateTransfer`, and three in `CommitReaderTest`. `ContinuityIT` has the real transfer, which still passes.
