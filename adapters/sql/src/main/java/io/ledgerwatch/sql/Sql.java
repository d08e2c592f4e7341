package io.ledgerwatch.sql;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** One-line forms of JDBC, for statements that are not on a hot path. */
public final class Sql {
  private static final int FETCH_ROWS = 20_000;

  private Sql() {}

  /** Makes one item of the current row. */
  public interface RowReader<T> {
    T read(ResultSet row) throws SQLException;
  }

  /** Takes the current row. */
  public interface RowSink {
    void take(ResultSet row) throws SQLException;
  }

  /**
   * Limits how long the server may be silent, and gives the former limit. A driver may lack this
   * optional part of JDBC, which a {@link TimedConnection} makes up for.
   */
  public static int limit(Connection connection, int millis) throws SQLException {
    try {
      int former = connection.getNetworkTimeout();
      connection.setNetworkTimeout(Runnable::run, millis);
      return former;
    } catch (SQLFeatureNotSupportedException e) {
      return 0;
    }
  }

  /** Runs a statement that has no parameters. */
  public static void execute(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      statement.execute(sql);
    }
  }

  /** Runs text of one or more statements, hands on all their rows, and says if any was a query. */
  public static boolean script(Connection connection, String sql, RowSink sink)
      throws SQLException {
    boolean queried = false;
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      for (boolean isQuery = statement.execute(sql);
          isQuery || statement.getUpdateCount() >= 0;
          isQuery = statement.getMoreResults()) {
        if (isQuery) {
          queried = true;
          try (ResultSet rows = statement.getResultSet()) {
            while (rows.next()) {
              sink.take(rows);
            }
          }
        }
      }
    }
    return queried;
  }

  /**
   * Runs a statement inside a transaction, and says whether it worked. An error whose SQLSTATE is
   * expected undoes that statement alone.
   */
  public static boolean tries(Connection connection, String sql, Predicate<String> expected)
      throws SQLException {
    try {
      execute(connection, "SAVEPOINT attempt; " + sql + "; RELEASE SAVEPOINT attempt");
      return true;
    } catch (SQLException e) {
      if (!expected.test(String.valueOf(e.getSQLState()))) {
        throw e;
      }
      execute(connection, "ROLLBACK TO SAVEPOINT attempt; RELEASE SAVEPOINT attempt");
      return false;
    }
  }

  /** Runs a statement, and returns how many rows it changed. */
  public static int update(Connection connection, String sql, Object... parameters)
      throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      bind(statement, parameters);
      return statement.executeUpdate();
    }
  }

  public static <T> List<T> list(
      Connection connection, RowReader<T> reader, String sql, Object... parameters)
      throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      bind(statement, parameters);
      List<T> items = new ArrayList<>();
      rows(statement, row -> items.add(reader.read(row)));
      return items;
    }
  }

  /**
   * Like {@link #list}, for more rows than memory should hold, where the driver can stream them.
   */
  public static void each(Connection connection, RowSink sink, String sql, Object... parameters)
      throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      bind(statement, parameters);
      statement.setFetchSize(FETCH_ROWS);
      rows(statement, sink);
    }
  }

  /** Runs a query whose parameters are set, and hands on all its rows. */
  public static void rows(PreparedStatement query, RowSink sink) throws SQLException {
    try (ResultSet rows = query.executeQuery()) {
      TimedConnection.drain(rows, sink);
    }
  }

  /** The first column of the first row; empty if there is no row, or it is NULL. */
  public static Optional<String> text(Connection connection, String sql, Object... parameters)
      throws SQLException {
    return list(connection, row -> Optional.ofNullable(row.getString(1)), sql, parameters).stream()
        .findFirst()
        .flatMap(first -> first);
  }

  public static void bind(PreparedStatement statement, Object... parameters) throws SQLException {
    for (int i = 0; i < parameters.length; i++) {
      statement.setObject(i + 1, parameters[i]);
    }
  }
}
