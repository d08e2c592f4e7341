package io.ledgerwatch.jdbc;

import static io.ledgerwatch.jdbc.JournalTables.parameter;

import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.Style;
import io.ledgerwatch.sql.Sql;
import io.ledgerwatch.sql.SqlTable;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Writes single rows in the plan's style, and tells what each write really replaced. */
record RowWrites(JournalTables tables, Style style) {
  /** Empty if the write's condition does not hold. The transaction must then be rolled back. */
  Optional<RowImages> write(
      Connection connection, long key, byte @Nullable [] expected, byte @Nullable [] value)
      throws SQLException {
    if (SqlTable.of(key) == SqlTable.ACCOUNT
        && style.writesDifferences()
        && expected != null
        && value != null) {
      long difference = Math.subtractExact(RowImages.number(value), RowImages.number(expected));
      return style == Style.RELATIVE
          ? add(connection, key, difference)
          : readThenWrite(connection, key, difference);
    }
    return replace(connection, key, expected, value)
        ? Optional.of(asStored(connection, key, expected, value))
        : Optional.empty();
  }

  /** Reads a row as an application would, with no lock of its own. */
  boolean holds(Connection connection, long key, byte @Nullable [] expected) throws SQLException {
    SqlTable table = SqlTable.of(key);
    String query = "SELECT " + table.column() + " FROM " + tables.name(table) + " WHERE id = ?";
    return Arrays.equals(
        expected, Sql.text(connection, query, Keys.index(key)).map(table::read).orElse(null));
  }

  /**
   * A balance is read back. If the database has dropped or changed the write, the journal then
   * shows that in this very commit, and the finding can name its transfer.
   */
  private RowImages asStored(
      Connection connection, long key, byte @Nullable [] before, byte @Nullable [] written)
      throws SQLException {
    if (SqlTable.of(key) != SqlTable.ACCOUNT) {
      return new RowImages(key, before, written);
    }
    return new RowImages(key, before, locked(connection, key).map(RowImages::bytes).orElse(null));
  }

  private boolean replace(
      Connection connection, long key, byte @Nullable [] expected, byte @Nullable [] value)
      throws SQLException {
    SqlTable table = SqlTable.of(key);
    String name = tables.name(table);
    long id = Keys.index(key);
    if (expected == null) {
      return value != null
          && Sql.update(connection, insert(table), id, parameter(table, value)) == 1;
    }
    String unchanged = " WHERE id = ? AND " + table.column() + " = ?";
    if (value == null) {
      return Sql.update(
              connection, "DELETE FROM " + name + unchanged, id, parameter(table, expected))
          == 1;
    }
    String update = "UPDATE " + name + " SET " + table.column() + " = ?" + unchanged;
    return Sql.update(connection, update, parameter(table, value), id, parameter(table, expected))
        == 1;
  }

  String insert(SqlTable table) {
    return "INSERT INTO " + tables.name(table) + " (id, " + table.column() + ") VALUES (?, ?)";
  }

  private Optional<RowImages> add(Connection connection, long key, long difference)
      throws SQLException {
    String update =
        "UPDATE " + accounts() + " SET balance = balance + ? WHERE id = ? AND balance + ? >= 0";
    if (Sql.update(connection, update, difference, Keys.index(key), difference) != 1) {
      return Optional.empty();
    }
    return added(connection, key, difference);
  }

  /** For an account that the transaction has just changed. Empty if it is now overdrawn. */
  Optional<RowImages> added(Connection connection, long key, long difference) throws SQLException {
    return balance(connection, plainRead(), key)
        .filter(after -> after >= 0 || difference >= 0)
        .map(after -> images(key, Math.subtractExact(after, difference), after));
  }

  /**
   * The new balance rests on the first read, as in an application. The journal must have the
   * balance that is overwritten, or else a lost update would be blamed on its victim.
   */
  private Optional<RowImages> readThenWrite(Connection connection, long key, long difference)
      throws SQLException {
    boolean locks = style == Style.LOCKING;
    Optional<Long> read = locks ? locked(connection, key) : balance(connection, plainRead(), key);
    if (read.isEmpty() || Math.addExact(read.get(), difference) < 0) {
      return Optional.empty();
    }
    long after = read.get() + difference;
    Optional<Long> overwritten = locks ? read : locked(connection, key);
    int written =
        Sql.update(
            connection,
            "UPDATE " + accounts() + " SET balance = ? WHERE id = ?",
            after,
            Keys.index(key));
    return overwritten.isPresent() && written == 1
        ? Optional.of(
            asStored(connection, key, RowImages.bytes(overwritten.get()), RowImages.bytes(after)))
        : Optional.empty();
  }

  private Optional<Long> locked(Connection connection, long key) throws SQLException {
    return tables.lockAccount(connection, Keys.index(key));
  }

  private static Optional<Long> balance(Connection connection, String query, long key)
      throws SQLException {
    return Sql.list(connection, row -> row.getLong(1), query, Keys.index(key)).stream().findFirst();
  }

  private static RowImages images(long key, long before, long after) {
    return new RowImages(key, RowImages.bytes(before), RowImages.bytes(after));
  }

  private String plainRead() {
    return "SELECT balance FROM " + accounts() + " WHERE id = ?";
  }

  private String accounts() {
    return tables.name(SqlTable.ACCOUNT);
  }
}
