package io.ledgerwatch.mariadb.cluster;

import io.ledgerwatch.mariadb.server.Product;
import io.ledgerwatch.mariadb.server.ReplicaChannel;
import io.ledgerwatch.sql.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * An error with which a member has stopped applying commits, because its data contradicts one. No
 * kill, pause or partition gives a sound member such an error, as it may a torn relay log.
 */
record Conflict(int error, String message) {
  private static final Set<Integer> ERRORS =
      Set.of(
          1022, 1032, 1062, 1169, 1451, 1452, 1586, // A row is missing, or one is too many.
          1048, 1264, 1406, 1526, 1748, 3819, 4025, // A row does not fit its table.
          1049, 1050, 1051, 1054, 1060, 1061, 1091, 1146, 1677, 13146, // The tables differ.
          126, 1034, 1194, 1712, // A table or an index is corrupt.
          1397, 1440); // A prepared transaction is missing, or one is too many.

  /** The coordinator's error may be that of a worker which only waited for the one that failed. */
  private static final String WORKERS =
      """
      SELECT last_error_number, last_error_message
      FROM performance_schema.replication_applier_status_by_worker""";

  static Optional<Conflict> ask(Product product, Connection connection) throws SQLException {
    List<Conflict> stops =
        product == Product.MYSQL
            ? Sql.list(connection, row -> new Conflict(row.getInt(1), row.getString(2)), WORKERS)
            : ReplicaChannel.all(connection, product).stream()
                .map(channel -> new Conflict(channel.haltedBy(), channel.get("last_sql_error")))
                .toList();
    return stops.stream().filter(stop -> ERRORS.contains(stop.error)).findFirst();
  }

  String sentence() {
    return "it could not apply a commit, with error %d: %s".formatted(error, message);
  }
}
