# A reset of MariaDB's binlog counted as lost history, or made positions fall

- **Found by** a model tester of routine upkeep; the fall is recorded in this journal.
- **How it showed.** A switchover with `RESET MASTER` ended as `history-lost`. A replica that had had two sources was waited for in vain.
- **Cause.** The history kept its token, and the size of the GTID set fell when the server forgot a source.
- **Fix.** A first file that begins after [the run's start](../notes-of-the-start.md) is a new history. If it lists no GTIDs, every member is taken to have made the commit before its first, which is no less than the truth.
- **Test.** `aBinlogThatIsResetIsReadFromItsNewStart`, `positionsRiseThoughAResetForgetsAnEarlierSource`.
- **Cost.** What was unread at the reset is checked on that member by snapshot only. A process that starts after the first file is purged cannot see the reset.
