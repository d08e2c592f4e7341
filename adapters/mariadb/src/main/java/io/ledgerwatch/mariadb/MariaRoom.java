package io.ledgerwatch.mariadb;

import io.ledgerwatch.api.StoreAdapter.Needs;
import io.ledgerwatch.mariadb.server.MariaServer;
import io.ledgerwatch.mariadb.server.Product;
import io.ledgerwatch.sql.Sql;
import java.sql.Connection;
import java.sql.SQLException;

/** The connections that a run needs on a server. The manual's figures are these. */
final class MariaRoom {
  /** What a run leaves free for the server's other users. */
  private static final int SPARE = 5;

  /** Added writers are spread over the nodes now, but may all come to one. */
  private static final int SPARE_BESIDE_MORE_WRITERS = 120;

  /** Beside a worker node's writers, which all come to one node if the others are away. */
  private static final int WORKER_READS = 4;

  /** Snapshots, constant reads and binlog readers. */
  private static final int AUDITOR = 10;

  /** The launcher's, the fill's and the heartbeats'. */
  private static final int ONCE = 8;

  /** A session's {@code max_user_connections} is its account's own limit, if that has one. */
  private static final String FREE =
      """
      SELECT least(
        CAST(@@max_connections AS SIGNED) - (SELECT CAST(variable_value AS SIGNED)
          FROM %s WHERE variable_name = 'THREADS_CONNECTED'),
        IF(@@max_user_connections <= 0, 1000000, CAST(@@max_user_connections AS SIGNED)
          - (SELECT count(*) FROM information_schema.processlist
              WHERE user = substring_index(user(), '@', 1))))""";

  private MariaRoom() {}

  static int neededOnNode(MariaServer node, Needs needs) {
    return needs.workerNodes() * (node.options().inFlight() + WORKER_READS)
        + neededOnFollower(needs);
  }

  static int neededOnFollower(Needs needs) {
    return needs.auditors() * AUDITOR + ONCE;
  }

  static int free(Connection connection, Product product) throws SQLException {
    return Sql.list(connection, row -> row.getInt(1), FREE.formatted(product.statusTable())).get(0);
  }

  /**
   * How many more writers a worker node may have, which has added some. Each asks by itself, so it
   * takes a small part, and never more in all than it leaves.
   */
  static int moreWriters(int free, int added) {
    return Math.max(0, (free - SPARE_BESIDE_MORE_WRITERS - added) / 8);
  }

  /** Refuses a server that would be left with too few, and otherwise gives how many are free. */
  static int require(MariaServer server, Connection connection, int needed) throws SQLException {
    int free = free(connection, server.product());
    if (free < needed + SPARE) {
      throw new IllegalArgumentException(
          ("on %s, a run needs %d free connections, of which it leaves %d to others, and has %d;"
                  + " raise max_connections or max_user_connections; or lower harness.worker_nodes,"
                  + " harness.auditors or store.options.in_flight")
              .formatted(server.endpoint(), needed + SPARE, SPARE, Math.max(0, free)));
    }
    return free;
  }
}
