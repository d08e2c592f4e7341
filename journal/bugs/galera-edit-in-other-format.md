# An edit that its own node did not log as rows was blamed on the others

Found by a model tester of Galera. With `binlog_format = STATEMENT` in the editor's session, its node was left out of the finding and got a false `damaged-row`.
With `binlog_row_image = MINIMAL` it was not examined. `sql_log_bin = 0` turned out to skip the GTID on that node.

The feed took a statement, or a skipped number, for a commit that changed nothing, and stopped for good at a partial row.

The other nodes log the same commit as whole rows. So the feed notes a blank, and `Borrower` fills it from a node that has the same commit just before it.
Where the node's own log shows no sign of our tables, a transfer is never borrowed, as that would hide a node that skipped it.

Test: `GaleraNeighboursIT.anEditIsInItsOwnNodesHistoryHoweverItWasLogged`.
