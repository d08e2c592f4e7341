package io.ledgerwatch.postgresql.client;

import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.kit.Prefix;
import io.ledgerwatch.sql.Sql;
import io.ledgerwatch.sql.SqlTable;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Tells the rows that a run left from anyone else's, and deletes only the former. A run's are its
 * bank's accounts, and the receipts and markers that hold nothing but numbers.
 *
 * @param tables those that have a run's columns
 * @param accounts how many the last run had; empty if no run has used the tables
 */
public record RunRows(List<FoundTable> tables, Optional<Long> accounts) {
  private static final String STILL_REFERENCED = "23503";

  /** The tables whose rows a deletion would change, and whether this role sees all their rows. */
  private static final String CASCADES =
      """
      SELECT c.oid::regclass::text, has_table_privilege(c.oid, 'SELECT')
          AND has_schema_privilege(relnamespace, 'USAGE') AND NOT row_security_active(c.oid)
      FROM pg_constraint JOIN pg_class c ON c.oid = conrelid
      WHERE confrelid = to_regclass(?) AND confdeltype NOT IN ('a', 'r')""";

  private record Cascade(String table, boolean readable) {}

  /** Keeps writers out until the transaction ends, so that no row comes after the look. */
  public void lock(Connection connection) throws SQLException {
    Sql.execute(connection, "SET LOCAL row_security = off; SET CONSTRAINTS ALL IMMEDIATE");
    for (FoundTable table : tables) {
      Sql.execute(connection, "LOCK " + table.only() + " IN EXCLUSIVE MODE");
    }
  }

  /** Describes a row that no run wrote, if there is one. */
  public Optional<String> foreign(Connection connection) throws SQLException {
    for (FoundTable table : tables) {
      Optional<String> id = foreignId(connection, table);
      if (id.isPresent()) {
        return Optional.of(
            "the row of %s with the id %s".formatted(table.kind().label(), id.get()));
      }
    }
    return Optional.empty();
  }

  /** Returns the tables in which they stay, since someone's rows refer to them. */
  public List<String> delete(Connection connection) throws SQLException {
    List<String> held = new ArrayList<>();
    List<String> whole = new ArrayList<>();
    for (FoundTable table : tables) {
      if (!table.referenced() && foreignId(connection, table).isEmpty()) {
        whole.add(table.only());
      } else if (!deleteOwn(connection, table)) {
        held.add(table.kind().label());
      }
    }
    if (!whole.isEmpty()) {
      Sql.execute(connection, "TRUNCATE " + String.join(", ", whole));
    }
    return held;
  }

  public boolean any(Connection connection) throws SQLException {
    for (FoundTable table : tables) {
      if (hasRow(connection, table.only() + " WHERE " + own(table))) {
        return true;
      }
    }
    return false;
  }

  private boolean deleteOwn(Connection connection, FoundTable table) throws SQLException {
    String rows = table.only() + " WHERE " + own(table);
    for (Cascade cascade :
        Sql.list(
            connection,
            row -> new Cascade(row.getString(1), row.getBoolean(2)),
            CASCADES,
            table.name())) {
      if (!cascade.readable || hasRow(connection, cascade.table)) {
        return !hasRow(connection, rows);
      }
    }
    return Sql.tries(connection, "DELETE FROM " + rows, STILL_REFERENCED::equals);
  }

  private Optional<String> foreignId(Connection connection, FoundTable table) throws SQLException {
    return Sql.text(
        connection,
        "SELECT coalesce(id::text, 'NULL') FROM %s WHERE (%s) IS NOT TRUE LIMIT 1"
            .formatted(table.only(), own(table)));
  }

  private String own(FoundTable table) {
    if (accounts.isEmpty()) {
      return "false";
    }
    return table.kind() == SqlTable.ACCOUNT
        ? "id >= 0 AND id < " + accounts.get()
        : "id >= 0 AND id < " + Keys.FIRST_STRAY + " AND body ~ '^" + Prefix.RECEIPT + "$'";
  }

  private static boolean hasRow(Connection connection, String from) throws SQLException {
    return Sql.text(connection, "SELECT 1 FROM " + from + " LIMIT 1").isPresent();
  }
}
