package io.ledgerwatch.jdbc;

import io.ledgerwatch.sql.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Tries each key of a dialect that needs no table, by itself. A key that fails is noted and left
 * out, so that the {@link DialectTrial} can still find the faults of the others. It writes nothing.
 */
final class DialectProbe {
  private final Set<String> faults = new LinkedHashSet<>();
  private JournalTables tables;

  DialectProbe(List<String> endpoints, Access access) {
    tables = access.tables();
    for (String endpoint : endpoints) {
      try (Connection connection = access.openers().apply(endpoint).open()) {
        JdbcServer.limit(connection, JdbcServer.USUAL);
        tryKeys(connection);
      } catch (SQLException silent) {
        // An endpoint that does not answer is left to the claim, which waits for it.
      }
    }
  }

  Set<String> faults() {
    return faults;
  }

  /** The tables, in the dialect without its faulty keys. */
  JournalTables tables() {
    return tables;
  }

  private void tryKeys(Connection connection) throws SQLException {
    for (String key : List.of("session", "read_session", "write_session")) {
      tryKey(connection, key, Sessions.settings(dialect(), key, true));
    }
    for (String key : List.of("backend", "identity", "life", "writable")) {
      tryKey(connection, key, List.of(dialect().text(key)));
    }
    if (dialect().text("writable").isEmpty()
        || DialectFile.isYes(Sql.text(connection, dialect().text("writable")).orElse(""))) {
      tryKey(connection, "term", List.of(dialect().text("term")));
    }
    try {
      Sql.execute(connection, "SELECT 1 FROM " + tables.name("no_such_table"));
    } catch (SQLException e) {
      requireOpen(connection, e);
      if (!dialect().lists("missing_table", e)) {
        String codes = dialect().text("missing_table") + ", " + narrowestCode(e);
        faults.add(
            "a read of a table that is not there gave \"%s\"; if that only says that there is no such table, set the dialect's key missing_table to %s"
                .formatted(firstLine(e), codes));
        tables = tables.in(dialect().with("missing_table", codes));
      }
    }
  }

  /**
   * Some databases give one SQLSTATE for most errors, and in others the vendor's code is only a
   * severity. A subclass of 42, the errors in a statement's text and names, says the most.
   */
  private static String narrowestCode(SQLException failure) {
    String state = String.valueOf(failure.getSQLState());
    return failure.getErrorCode() == 0 || state.matches("42(?!000)...")
        ? state
        : Integer.toString(failure.getErrorCode());
  }

  private void tryKey(Connection connection, String key, List<String> statements)
      throws SQLException {
    for (String statement : statements) {
      try {
        if (!statement.isEmpty()) {
          Sql.execute(connection, statement);
        }
      } catch (SQLException e) {
        requireOpen(connection, e);
        faults.add("the dialect's key %s fails: %s".formatted(key, firstLine(e)));
        tables = tables.in(dialect().with(key, ""));
      }
    }
  }

  private static void requireOpen(Connection connection, SQLException failure) throws SQLException {
    if (connection.isClosed()) {
      throw failure;
    }
  }

  private static String firstLine(SQLException failure) {
    return String.valueOf(failure.getMessage()).lines().findFirst().orElse("");
  }

  private DialectFile dialect() {
    return tables.dialect();
  }
}
