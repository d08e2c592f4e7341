# Two columns of one type were confused once they had changed places

- **Found by** a model that mended added columns.
- **How it showed.** Rows that were logged before `MODIFY ... AFTER`, and read after it, gave another column as the balance.
- **Cause.** A binlog gives only types, and those fitted today's order.
- **Fix.** The order at [the run's start](../notes-of-the-start.md) is tried too. Unless the id and the balance each have a type of their own, the binlog is searched for statements that reorder the table. Today's order holds if none follows the rows. Otherwise `ColumnOrder` replays those before them on the starting names, and if it cannot, the reader says that it cannot tell.
- **A wrong guess.** At first the search was made only if the two orders disagreed. Columns that went there and back were then confused.
- **A regression.** A model tester renamed an index after the run's first binlog was purged, and the run was inconclusive: every `RENAME` counted as a move. `LoggedTablePastTest` has that case.
- **Test.** `columnsOfOneTypeAreToldApartByTheirFirstOrder`, `soAreThoseThatChangePlacesAndBack`, `ColumnOrderTest`.
- **Cost.** For a table with such columns, each new feed lists the events from its start to the binlog's end once.

## Swaps, and a start that is purged

The replay gave up at a swap, and could not begin without the run's first binlog. One swap or move, read late, then left a sound run inconclusive, where 0.4.0 had passed it.

- **Fix.** `TableStatement` now reads what a statement does to any table, so `ColumnOrder` follows copies and new names. Without the start, `KeptColumns` goes back from today: columns that no statement has placed or renamed since the rows were there, in today's order. They are fitted to the logged types, and count only if the id and the balance have one place each.
- **Not chosen.** To assume the starting order wherever the later statements lead from it to today's. A move in the purged file that a later one undoes would fit too, and another column would be judged as the balance.
- **Tests.** `aMoveAndASwapNeedNoBinlogOfTheRunsStart`, `ColumnOrderTest`, `KeptColumnsTest`. A real run with a purge, a killed auditor, a move and a swap was inconclusive before, and passes on both servers. With one balance changed in the copy it fails.
- **Three moves that went unseen.** A model tester of the SQL adapters got a false `malformed-row` from each. A copy was altered in another database, whose statements are not read: that was a regression of this fix, and such a table is now unknown. A table's name was in another case under `lower_case_table_names`: the reader now asks for that setting. `PARTITION BY` followed `FIRST` with no comma. `ColumnOrderTest` has the first and the last; the second has only the tester's run.
- **Still open.** A statement that moves the id or the balance does not say where it was, nor does a `CREATE TABLE` with its own list of columns, as `pt-online-schema-change` writes. Only a reader that knew the order before the purge could tell.
