package io.ledgerwatch.mariadb.server;

import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.sql.Connections;
import io.ledgerwatch.sql.Sql;
import io.ledgerwatch.sql.SqlTable;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/** What a server tells of its continuity without its binlog. */
public final class ServerTokens {
  /**
   * When the process started; the term, for which Galera's view or the right to write stands; and
   * when the tables of accounts and of markers were made.
   */
  private static final String STATE =
      """
      SELECT CAST(UNIX_TIMESTAMP() - MAX(IF(variable_name = 'UPTIME', variable_value + 0, 0)) AS SIGNED),
        CONCAT_WS(' ', GROUP_CONCAT(IF(variable_name = 'UPTIME', NULL, variable_value) ORDER BY variable_name), @@read_only),
        COALESCE((SELECT UNIX_TIMESTAMP(create_time) FROM information_schema.tables
          WHERE table_schema = ? AND table_name = ?), 0),
        COALESCE((SELECT UNIX_TIMESTAMP(create_time) FROM information_schema.tables
          WHERE table_schema = ? AND table_name = ?), 0)
      FROM %s
      WHERE variable_name IN ('UPTIME', 'WSREP_CLUSTER_STATE_UUID', 'WSREP_CLUSTER_CONF_ID')""";

  /** A server that is loaded from a dump goes back without a restart, and so begins a new life. */
  private static final String LOADED = " loaded ";

  private ServerTokens() {}

  /** The part of a life that changes only with the server's process. */
  public static String process(String life) {
    return life.substring(0, life.lastIndexOf(LOADED));
  }

  /** The second in which a server's table of markers was made, or 0. */
  public static long loadedAt(Connections all, Database database) {
    String life = all.call(on -> of(on, all, database, List.of())).life();
    return Long.parseLong(life.substring(life.lastIndexOf(LOADED) + LOADED.length()));
  }

  /** Asks on a connection that is one of {@code all}. */
  public static CopyState of(
      Connection connection, Connections all, Database database, List<Long> breaks)
      throws SQLException {
    return Sql.list(
            connection,
            row -> {
              String life =
                  row.getString(1) + " " + all.answerers().last() + LOADED + row.getString(4);
              String tail = life + " " + row.getString(2);
              return new CopyState(
                  life,
                  tail,
                  row.getString(3),
                  0,
                  all.answerers().balances(),
                  breaks,
                  CopyState.NOT_RECORDED);
            },
            STATE.formatted(database.product().statusTable()),
            database.name(),
            database.label(SqlTable.ACCOUNT),
            database.name(),
            database.label(SqlTable.MARKER))
        .get(0);
  }
}
