package io.ledgerwatch.jdbc;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.sql.Sql;
import io.ledgerwatch.sql.SqlTable;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;

/** A journal in which each transaction inserts one row of its own. That takes no trigger. */
final class InsertedJournal implements Journal {
  /** A cut deletes its commits one by one. */
  private static final int MOST_IN_A_CUT = 2_000;

  private final JournalTables tables;
  private final boolean hasGate;
  private final MachineClock clock;

  InsertedJournal(JournalTables tables, boolean hasGate) {
    this.tables = tables;
    this.hasGate = hasGate;
    clock = new MachineClock(tables);
  }

  private record Entry(long id, String body) {}

  private record Extent(long commits, long newest) {}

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

  @Override
  public List<String> take(Connection connection) throws SQLException {
    atTheGate(connection, "close_gate");
    Extent all =
        Sql.list(
                connection,
                row -> new Extent(row.getLong(1), row.getLong(2)),
                "SELECT count(*), max(id) FROM " + name())
            .get(0);
    if (all.commits > MOST_IN_A_CUT) {
      throw Journal.tooLong();
    }
    return takeThrough(connection, all.newest);
  }

  @Override
  public List<String> takeOldest(Connection connection) throws SQLException {
    String query = "SELECT id FROM " + name() + " ORDER BY id " + tables.limit(MOST_IN_A_CUT);
    List<Long> ids = Sql.list(connection, row -> row.getLong(1), query);
    return ids.isEmpty() ? List.of() : takeThrough(connection, ids.get(ids.size() - 1));
  }

  /**
   * On some databases one statement can show a commit and miss an earlier one. But whatever a
   * commit overwrote had committed before it drew its id, so a second statement shows all of that
   * for each id up to one that the first has seen.
   */
  private List<String> takeThrough(Connection connection, long seen) throws SQLException {
    List<Entry> entries =
        Sql.list(
            connection,
            row -> new Entry(row.getLong(1), row.getString(2)),
            "SELECT id, body FROM " + name() + " WHERE id <= ? ORDER BY id",
            seen);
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
  public List<RowImages> changes(Connection connection, KeyRange range, Set<Long> except)
      throws SQLException {
    return changes(connection, range::contains, Integer.MAX_VALUE, except);
  }

  @Override
  public List<RowImages> changes(Connection connection, long[] keys, int most, Set<Long> except)
      throws SQLException {
    Set<Long> wanted = Arrays.stream(keys).boxed().collect(Collectors.toSet());
    return changes(connection, wanted::contains, most, except);
  }

  private List<RowImages> changes(
      Connection connection, LongPredicate keys, int most, Set<Long> except) throws SQLException {
    List<RowImages> changes = new ArrayList<>();
    Sql.each(
        connection,
        row -> {
          if (!except.contains(row.getLong(1))) {
            RowImages.decode(
                row.getString(2), key -> changes.size() < most && keys.test(key), changes::add);
          }
        },
        "SELECT id, body FROM " + name() + " ORDER BY id");
    return changes;
  }

  @Override
  public Set<Long> numbers(Connection connection) throws SQLException {
    return new HashSet<>(Sql.list(connection, row -> row.getLong(1), "SELECT id FROM " + name()));
  }

  @Override
  public Map<Long, String> lines(Connection connection, Set<Long> numbers) throws SQLException {
    Map<Long, String> lines = new HashMap<>();
    long[] ids = numbers.stream().mapToLong(Long::longValue).toArray();
    try (PreparedStatement query =
            tables.byIds(connection, "SELECT id, body FROM " + name() + " WHERE id", ids);
        ResultSet rows = query.executeQuery()) {
      while (rows.next()) {
        lines.put(rows.getLong(1), rows.getString(2));
      }
    }
    return lines;
  }

  /** A commit keeps the locks of its accounts until it is visible, so any one of them tells. */
  @Override
  public void requireEnded(Connection writer, long number, String line) throws SQLException {
    List<RowImages> accounts = new ArrayList<>();
    RowImages.decode(line, SqlTable.ACCOUNT.keys()::contains, accounts::add);
    for (RowImages account : accounts) {
      if (account.before() != null) {
        tables.lockAccount(writer, Keys.index(account.key()));
        return;
      }
    }
  }

  @Override
  public String run(Connection connection) throws SQLException {
    return TableClaim.holder(connection, tables).orElse("");
  }

  List<String> bodies(Connection connection) throws SQLException {
    return Sql.list(
        connection, row -> row.getString(1), "SELECT body FROM " + name() + " ORDER BY id");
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
