package io.ledgerwatch.sql;

import io.ledgerwatch.api.CheckQuery;
import io.ledgerwatch.api.CheckRows;
import io.ledgerwatch.api.kit.KnownSecrets;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** How one kind of server runs the plan's checks. The server alone parses their text. */
public interface SqlChecks {

  /**
   * Fails unless it is one query, which the server can prepare. The connection is not used again.
   */
  void prepare(Connection connection, CheckQuery query) throws SQLException;

  /** Runs it in an open snapshot, which is left as it was unless this fails. */
  CheckRows run(Connection snapshot, CheckQuery query) throws SQLException;

  /** The refusal of a plan, in the server's words, unless it is the connection that has failed. */
  default boolean require(Connection connection, CheckQuery query) throws SQLException {
    try {
      prepare(connection, query);
      return true;
    } catch (SQLException e) {
      if (connection.isClosed()) {
        throw e;
      }
      throw new IllegalArgumentException(e.getMessage(), e);
    }
  }

  /**
   * Reads the first rows of a statement, whose server ends it after so long, and hides known
   * secrets.
   */
  static CheckRows firstRows(Connection connection, String sql, Duration limit)
      throws SQLException {
    int usual = connection.getNetworkTimeout();
    connection.setNetworkTimeout(Runnable::run, millis(limit.plusMillis(usual)));
    UnaryOperator<String> hider = KnownSecrets.ofProcess().hider();
    List<String> columns = new ArrayList<>();
    List<List<@Nullable String>> rows = new ArrayList<>();
    try (Statement statement = connection.createStatement()) {
      statement.setFetchSize(CheckRows.MAX_ROWS + 1);
      try (ResultSet result = statement.executeQuery(sql)) {
        for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
          columns.add(result.getMetaData().getColumnLabel(column));
        }
        while (rows.size() <= CheckRows.MAX_ROWS && result.next()) {
          List<@Nullable String> row = new ArrayList<>();
          for (int column = 1; column <= columns.size(); column++) {
            String value = result.getString(column);
            row.add(value == null ? null : hider.apply(value));
          }
          rows.add(row);
        }
      }
    }
    connection.setNetworkTimeout(Runnable::run, usual);
    return new CheckRows(columns, rows, false);
  }

  /**
   * The answer of a check that met an error by which the server reports corrupt data. That is what
   * a check looks for, so the error is its one row, and fails the run.
   */
  static CheckRows corruption(String message) {
    List<@Nullable String> row = new ArrayList<>();
    row.add(KnownSecrets.ofProcess().hider().apply(message));
    return new CheckRows(List.of("error"), List.of(row), false);
  }

  /** As drivers and servers take a time limit. */
  static int millis(Duration limit) {
    return (int) Math.min(Integer.MAX_VALUE, limit.toMillis());
  }
}
