package io.ledgerwatch.mariadb.server;

import io.ledgerwatch.api.CheckQuery;
import io.ledgerwatch.api.CheckRows;
import io.ledgerwatch.sql.Sql;
import io.ledgerwatch.sql.SqlChecks;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.Duration;

/** Runs a check as a prepared statement of the server's, which cannot be more than one. */
record MariaChecks(Database database) implements SqlChecks {

  @Override
  public void prepare(Connection connection, CheckQuery query) throws SQLException {
    load(connection, query);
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
    load(snapshot, query);
    limit(snapshot, Integer.toString(CheckRows.MAX_ROWS + 1), query.limit());
    try {
      return SqlChecks.firstRows(snapshot, "EXECUTE ledgerwatch", query.limit());
    } finally {
      if (!snapshot.isClosed()) {
        limit(snapshot, Long.toUnsignedString(-1), Duration.ZERO);
      }
    }
  }

  private void limit(Connection session, String rows, Duration time) throws SQLException {
    String timeLimit =
        database.product().either("max_statement_time = 0.001 * ", "max_execution_time = ")
            + time.toMillis();
    Sql.execute(session, "SET SESSION sql_select_limit = " + rows + ", " + timeLimit);
  }

  private void load(Connection connection, CheckQuery query) throws SQLException {
    Sql.execute(connection, "USE " + database.quoted());
    Sql.update(connection, "SET @ledgerwatch_query = ?", query.text());
    try {
      Sql.execute(connection, "PREPARE ledgerwatch FROM @ledgerwatch_query");
    } catch (SQLException e) {
      throw new SQLException(MariaServer.withoutUser(e), e.getSQLState(), e.getErrorCode());
    }
  }
}
