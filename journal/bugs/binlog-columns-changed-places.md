# Two columns of one type were confused once they had changed places

- **Found by** a model that mended added columns.
- **How it showed.** Rows that were logged before `MODIFY ... AFTER`, and read after it, gave another column as the balance.
- **Cause.** A binlog gives only types, and those fitted today's order.
- **Fix.** The order at [the run's start](../notes-of-the-start.md) is tried too. Unless the id and the balance each have a type of their own, the binlog is searched for statements that reorder the table. Today's order holds if none follows the rows. Otherwise `ColumnOrder` replays those before them on the starting names, and if it cannot, the reader says that it cannot tell.
- **A wrong guess.** At first the search was made only if the two orders disagreed. Columns that went there and back were then confused.
- **A regression.** A model tester renamed an index after the run's first binlog was purged, and the run was inconclusive: every `RENAME` counted as a move. `LoggedTablePastTest` has that case.
- **Test.** `columnsOfOneTypeAreToldApartByTheirFirstOrder`, `soAreThoseThatChangePlacesAndBack`, `ColumnOrderTest`.
- **Cost.** For a table with such columns, each new feed lists the events from its start to the binlog's end once.
