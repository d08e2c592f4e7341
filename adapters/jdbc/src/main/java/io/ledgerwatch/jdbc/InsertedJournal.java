package io.ledgerwatch.jdbc;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.sql.Sql;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;

/** A journal in which each transaction inserts one row of its own. That takes no trigger. */
final class InsertedJournal implements Journal {
  private final JournalTables tables;
  private final boolean hasGate;
  private final MachineClock clock;

  InsertedJournal(JournalTables tables, boolean hasGate) {
    this.tables = tables;
    this.hasGate = hasGate;
    clock = new MachineClock(tables);
  }

  private record Entry(long id, String body) {}

  @Override
  public void append(Connection connection, List<RowImages> writes) throws SQLException {
    insert(connection, RowImages.encode(writes));
    atTheGate(connection, "pass_gate");
  }

  void insert(Connection connection, String body) throws SQLException {
    if (tables.dialect().isSet("ids_by_clock")) {
      Sql.update(
          connection,
          "INSERT INTO " + name() + " (id, body) VALUES (?, ?)",
          clock.nextId(connection),
          body);
    } else {
      Sql.update(connection, "INSERT INTO " + name() + " (body) VALUES (?)", body);
    }
  }

  /**
   * On some databases one statement can show a commit and miss an earlier one. But whatever a
   * commit overwrote had committed before it drew its id, so a second statement shows all of that
   * for each id up to one that the first has seen.
   */
  @Override
  public List<String> take(Connection connection) throws SQLException {
    atTheGate(connection, "close_gate");
    long newest =
        Sql.list(connection, row -> row.getLong(1), "SELECT max(id) FROM " + name()).get(0);
    List<Entry> entries = entries(connection).stream().filter(entry -> entry.id <= newest).toList();
    // A range or a list of ids could make the server wait for rows that are not committed yet.
    try (PreparedStatement delete =
        connection.prepareStatement("DELETE FROM " + name() + " WHERE id = ?")) {
      for (Entry entry : entries) {
        delete.setLong(1, entry.id);
        delete.addBatch();
      }
      // Some drivers refuse an empty batch.
      if (!entries.isEmpty() && Arrays.stream(delete.executeBatch()).anyMatch(rows -> rows == 0)) {
        throw new SQLException("a read of " + name() + " gave a row that is no longer there");
      }
    }
    return entries.stream().map(Entry::body).toList();
  }

  @Override
  public List<RowImages> changes(Connection connection, KeyRange range) throws SQLException {
    return changes(connection, range::contains, Integer.MAX_VALUE);
  }

  @Override
  public List<RowImages> changes(Connection connection, long[] keys, int most) throws SQLException {
    return changes(
        connection, Arrays.stream(keys).boxed().collect(Collectors.toSet())::contains, most);
  }

  private List<RowImages> changes(Connection connection, LongPredicate keys, int most)
      throws SQLException {
    List<RowImages> changes = new ArrayList<>();
    Sql.each(
        connection,
        row ->
            RowImages.decode(
                row.getString(1), key -> changes.size() < most && keys.test(key), changes::add),
        "SELECT body FROM " + name() + " ORDER BY id");
    return changes;
  }

  List<String> bodies(Connection connection) throws SQLException {
    return entries(connection).stream().map(Entry::body).toList();
  }

  private List<Entry> entries(Connection connection) throws SQLException {
    return Sql.list(
        connection,
        row -> new Entry(row.getLong(1), row.getString(2)),
        "SELECT id, body FROM " + name() + " ORDER BY id");
  }

  private void atTheGate(Connection connection, String key) throws SQLException {
    if (hasGate) {
      Sql.execute(connection, tables.spelled(key));
    }
  }

  private String name() {
    return tables.name(JournalTables.JOURNAL);
  }
}
