# Two columns of one type were confused once they had changed places

- **Found by** a model that mended added columns.
- **How it showed.** Rows that were logged before `MODIFY ... AFTER`, and read after it, gave another column as the balance.
- **Cause.** A binlog gives only types, and those fitted today's order.
- **Fix.** The order at [the run's start](../notes-of-the-start.md) is tried too. If the two disagree, the binlog is searched for statements that reorder the table. Today's order holds if none follows the rows, the first if none precedes them, and otherwise the reader says that it cannot tell. Columns that go there and back are still confused.
- **Test.** `columnsOfOneTypeAreToldApartByTheirFirstOrder`.
- **Cost.** After such a change, each new feed lists the events from its start to the binlog's end once.
