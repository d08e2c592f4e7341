package io.ledgerwatch.jdbc;

import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.kit.Prefix;
import io.ledgerwatch.sql.Sql;
import io.ledgerwatch.sql.SqlTable;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * Tells the rows that a run left from anyone else's. A run's are its bank's accounts, and the
 * receipts and markers that hold nothing but numbers.
 *
 * @param accounts how many the last run had
 */
record OwnRows(JournalTables tables, long accounts) {
  private static final Pattern NUMBERS = Pattern.compile(Prefix.RECEIPT);

  /** Describes a row that no run wrote, if the table has one. */
  Optional<String> foreign(Connection connection, SqlTable table) throws SQLException {
    String outside =
        "SELECT id FROM %s WHERE id < 0 OR id >= ? ORDER BY id %s"
            .formatted(tables.name(table), tables.limit(1));
    List<Long> ids =
        new ArrayList<>(Sql.list(connection, row -> row.getLong(1), outside, end(table)));
    if (table != SqlTable.ACCOUNT) {
      ids.addAll(idsOf(connection, table, false));
    }
    return ids.stream()
        .findFirst()
        .map(id -> "the row of %s with the id %d".formatted(tables.name(table), id));
  }

  void delete(Connection connection, SqlTable table) throws SQLException {
    String delete = "DELETE FROM " + tables.name(table) + " WHERE id ";
    if (table == SqlTable.ACCOUNT) {
      Sql.update(connection, delete + ">= 0 AND id < ?", accounts);
      return;
    }
    try (PreparedStatement one = connection.prepareStatement(delete + "= ?")) {
      for (long id : idsOf(connection, table, true)) {
        one.setLong(1, id);
        one.executeUpdate();
      }
    }
  }

  /** Not every database has patterns, so the rows are judged here. */
  private List<Long> idsOf(Connection connection, SqlTable table, boolean own) throws SQLException {
    List<Long> ids = new ArrayList<>();
    Sql.each(
        connection,
        row -> {
          if (NUMBERS.matcher(String.valueOf(row.getString(2))).matches() == own) {
            ids.add(row.getLong(1));
          }
        },
        "SELECT id, body FROM " + tables.name(table) + " WHERE id >= 0 AND id < ?",
        end(table));
    return ids;
  }

  private long end(SqlTable table) {
    return table == SqlTable.ACCOUNT ? accounts : Keys.FIRST_STRAY;
  }
}
