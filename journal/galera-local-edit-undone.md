# An edit on one Galera node passed if it was undone

Found by a model tester of Galera. With `wsrep_on = OFF`, one commit added 1,000 to an account and the next took it away. Both were in that node's binlog, and the run passed.

The feed dropped commits of other GTID domains in silence, and the search for them began only once something else was wrong.

The feed now notes each such commit to the run's tables, as rows or as a statement, and the history refuses any stretch that holds one. The copy stands still, is asked
for its mishaps, and the finding names the GTID. Ending the feed there was the first idea, and would have taken the cached windows before it too.

With `sql_log_bin = 0` as well, the two commits are in no log. That is still open: only a read between them sees the money.

Tests: `GaleraNeighboursIT.anEditOutsideTheClusterThatIsUndoneIsNotPassedOver`, `LoggedStatementTest`. The open case is `anEditThatIsInNoBinlogIsNotPassedOver`.
