package io.ledgerwatch.jdbc;

import io.ledgerwatch.sql.Pooler;
import io.ledgerwatch.sql.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;

/**
 * Gives one kind of connection its isolation level and the dialect's settings. A session gets them
 * once. Behind a {@link Pooler} each transaction gets them, and leaves none to the next client.
 */
final class Sessions {
  /** In a dialect's settings, whether they are to last for one transaction only. */
  private static final String LOCAL = "{local}";

  private static final Map<Integer, String> LEVELS =
      Map.of(
          Connection.TRANSACTION_READ_COMMITTED, "READ COMMITTED",
          Connection.TRANSACTION_REPEATABLE_READ, "REPEATABLE READ",
          Connection.TRANSACTION_SERIALIZABLE, "SERIALIZABLE");

  private final DialectFile dialect;
  private final int isolation;
  private final List<String> keys;
  private final String localSettings;

  /** It stays true once one connection has met a pooler. */
  private volatile boolean pooled;

  Sessions(DialectFile dialect, int isolation, String... keys) {
    this.dialect = dialect;
    this.isolation = isolation;
    this.keys = List.of(keys);
    localSettings =
        String.join(
            "; ",
            this.keys.stream().flatMap(key -> settings(dialect, key, true).stream()).toList());
  }

  static List<String> settings(DialectFile dialect, String key, boolean local) {
    return dialect.statements(key).stream()
        .map(statement -> statement.replace(LOCAL, Boolean.toString(local)))
        .toList();
  }

  void setUp(Connection opened) throws SQLException {
    if (isPooled(opened)) {
      pooled = true;
      return;
    }
    opened.setTransactionIsolation(isolation);
    for (String key : keys) {
      try {
        for (String statement : settings(dialect, key, false)) {
          Sql.execute(opened, statement);
        }
      } catch (SQLException e) {
        throw JdbcServer.inKey(key, e);
      }
    }
  }

  void begin(Connection connection) throws SQLException {
    connection.setAutoCommit(false);
    if (pooled) {
      Sql.execute(
          connection,
          "SET TRANSACTION ISOLATION LEVEL " + LEVELS.get(isolation) + "; " + localSettings);
    }
  }

  /** For a snapshot, which has begun its transaction at a level of its own. */
  void settle(Connection connection) throws SQLException {
    if (pooled) {
      Sql.execute(connection, localSettings);
    }
  }

  private boolean isPooled(Connection opened) throws SQLException {
    try {
      return !dialect.text("backend").isEmpty() && Pooler.notice(opened, dialect.text("backend"));
    } catch (SQLException e) {
      throw JdbcServer.inKey("backend", e);
    }
  }
}
