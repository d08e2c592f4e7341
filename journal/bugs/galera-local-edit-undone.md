# An edit on one Galera node passed if it was undone

Found by a model tester of Galera. With `wsrep_on = OFF`, one commit added 1,000 to an account and the next took it away. Both were in that node's binlog, and the run passed.

The feed dropped commits of other GTID domains in silence, and the search for them began only once something else was wrong.

The feed now notes each such commit to the run's tables, as rows or as a statement, and the history refuses any stretch that holds one. The copy stands still, is asked
for its mishaps, and the finding names the GTID. Ending the feed there was the first idea, and would have taken the cached windows before it too.

With `sql_log_bin = 0` as well, the two commits are in no log. That is still open: only a read between them sees the money. These traces were looked for, on 10.11.19:

| trace | result |
|---|---|
| all that the run's login can read in `information_schema`, with every status counter | Nothing tells the pair from the same pair on another tenant's table, which is legal. |
| `ROWS_CHANGED` of each table | It needs `userstat`, which is off by default, and it also counts rows that were rolled back, as refused transfers are. |
| InnoDB's transaction id in the row | No statement shows it. |

So with the tables as they are, no observer could know.

**An attempt that failed.** A model developer gave the tables two invisible columns: a write time that the server maintains, and the harness's own copy of it. The next logged change of a row then showed
that an unlogged write had come between. It was dropped, and its code is gone:

- A model tester got a false alarm from it, with a table that was swapped in while a node's clock was skewed.
- It broke on a swap to a table without the columns.
- It was blind in a table's first second, and under `SET timestamp`.

**Ways with no clock** were then reasoned through, and none was built or run:

| trace | why not |
|---|---|
| a counter that a trigger raises | It needs the `TRIGGER` privilege, which the manual's grants lack. A table that is swapped in loses the trigger, or restarts the count, which would accuse a sound cluster. |
| a counter that the workers raise | An outside write leaves it alone. |
| system versioning by transaction id | The ids are each node's own, and every transfer would leave three more rows. |

Tests: `GaleraNeighboursIT.anEditOutsideTheClusterThatIsUndoneIsNotPassedOver`, `LoggedStatementTest`. The open case is `anEditThatIsInNoBinlogIsNotPassedOver`.
