package io.ledgerwatch.mariadb.server;

import io.ledgerwatch.api.CheckQuery;
import io.ledgerwatch.api.CheckRows;
import io.ledgerwatch.sql.Script.Command;
import io.ledgerwatch.sql.Sql;
import io.ledgerwatch.sql.SqlChecks;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Set;

/**
 * Runs a check as a prepared statement of the server's, which cannot be more than one. Its text
 * means what it would to any other client of that server.
 */
record MariaChecks(Database database) implements SqlChecks {
  private static final int SYNTAX = 1064;

  /** The errors {@code ER_INDEX_CORRUPT} and {@code ER_TABLE_CORRUPT}. */
  private static final Set<Integer> CORRUPTION = Set.of(1712, 1877);

  /** The server's mode, less a part that only refuses queries. */
  private static final String USUAL_MODE = "replace(@@global.sql_mode, 'ONLY_FULL_GROUP_BY', '')";

  @Override
  public void prepare(Connection connection, CheckQuery query) throws SQLException {
    set(connection, USUAL_MODE, Duration.ZERO);
    load(connection, query.text());
    try (PreparedStatement described = connection.prepareStatement(query.text())) {
      if (described.getMetaData().getColumnCount() == 0) {
        throw new SQLException("it is no query");
      }
      if (described.getParameterMetaData().getParameterCount() > 0) {
        throw new SQLException("it has a parameter, written ?, and nothing gives that a value");
      }
    }
  }

  @Override
  public CheckRows run(Connection snapshot, CheckQuery query) throws SQLException {
    // MariaDB's OPTIMIZE and its like give rows, and first end the read-only transaction.
    Sql.execute(snapshot, "SET SESSION TRANSACTION READ ONLY");
    set(snapshot, USUAL_MODE, query.limit());
    try {
      loadWithLimit(snapshot, query.text());
      CheckRows rows = SqlChecks.firstRows(snapshot, "EXECUTE ledgerwatch", query.limit());
      if (Sql.text(snapshot, "SELECT 1 FROM dual /*M! WHERE @@in_transaction */").isEmpty()) {
        throw new SQLException("it is no query");
      }
      return rows;
    } catch (SQLException e) {
      if (!CORRUPTION.contains(e.getErrorCode())) {
        throw e;
      }
      return SqlChecks.corruption(MariaServer.withoutUser(e));
    } finally {
      if (!snapshot.isClosed()) {
        set(snapshot, MariaServer.SQL_MODE, Duration.ZERO);
      }
    }
  }

  private void set(Connection session, String mode, Duration time) throws SQLException {
    String timeLimit =
        database.product().either("max_statement_time = 0.001 * ", "max_execution_time = ")
            + time.toMillis();
    Sql.execute(session, "SET SESSION sql_mode = " + mode + ", " + timeLimit);
  }

  /**
   * The setting {@code sql_select_limit} would also cut the cursors of the functions that a check
   * calls. A query that takes no {@code LIMIT}, as one that has its own, stays as it is.
   */
  private void loadWithLimit(Connection connection, String text) throws SQLException {
    List<Command> bare = MariaSplitter.statements(text);
    try {
      load(
          connection,
          bare.size() == 1 ? bare.get(0).sql() + " LIMIT " + (CheckRows.MAX_ROWS + 1) : text);
    } catch (SQLException e) {
      if (e.getErrorCode() != SYNTAX) {
        throw e;
      }
      load(connection, text);
    }
  }

  private void load(Connection connection, String text) throws SQLException {
    Sql.execute(connection, "USE " + database.quoted());
    Sql.update(connection, "SET @ledgerwatch_query = ?", text);
    try {
      Sql.execute(connection, "PREPARE ledgerwatch FROM @ledgerwatch_query");
    } catch (SQLException e) {
      throw new SQLException(MariaServer.withoutUser(e), e.getSQLState(), e.getErrorCode());
    }
  }
}
