package io.ledgerwatch.mariadb;

import io.ledgerwatch.api.Mishaps;
import io.ledgerwatch.mariadb.server.Database;
import io.ledgerwatch.mariadb.server.Product;
import io.ledgerwatch.mariadb.server.ReplicaChannel;
import io.ledgerwatch.sql.Sql;
import io.ledgerwatch.sql.SqlTable;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * An asynchronous replica that has stopped because a row of the run's is not there. Another error
 * says nothing, as that replication need not be what feeds the run's tables.
 */
final class HaltedReplica {
  private static final int NO_SUCH_ROW = 1032;
  private static final Set<Integer> DENIED = Set.of(1142, 1227);

  /** MySQL's status, by the names that MariaDB's has. */
  private static final String WORKERS =
      """
      SELECT IF(service_state = 'ON', 'Yes', 'No') AS Slave_SQL_Running,
        last_error_number AS Last_SQL_Errno, last_error_message AS Last_SQL_Error
      FROM performance_schema.replication_applier_status_by_worker""";

  private HaltedReplica() {}

  /** None, too, if the login may not ask. Only the status of MySQL's workers names the table. */
  static Mishaps mishaps(Connection connection, Database database) throws SQLException {
    String status = database.product().either("SHOW ALL SLAVES STATUS", WORKERS);
    try {
      Sql.RowReader<Boolean> lacksARow =
          row ->
              "No".equals(row.getString("Slave_SQL_Running"))
                  && row.getInt("Last_SQL_Errno") == NO_SUCH_ROW
                  && namesATable(row.getString("Last_SQL_Error"), database);
      return Sql.list(connection, lacksARow, status).contains(true)
          ? new Mishaps("its replication has stopped at a row that it lacks", null)
          : Mishaps.NONE;
    } catch (SQLException e) {
      if (!DENIED.contains(e.getErrorCode())) {
        throw e;
      }
      return Mishaps.NONE;
    }
  }

  /** A member has nothing else to feed it, so any error counts. Its text may hold others' rows. */
  static String haltOfMember(Connection connection, Product product) throws SQLException {
    List<ReplicaChannel> channels = ReplicaChannel.all(connection, product);
    return !channels.isEmpty() && channels.stream().allMatch(channel -> channel.haltedBy() != 0)
        ? "its replication has stopped with error " + channels.get(0).haltedBy()
        : "";
  }

  private static boolean namesATable(String error, Database database) {
    return Stream.of(SqlTable.values())
        .anyMatch(
            table -> error.contains(" " + database.name() + "." + database.label(table) + ";"));
  }
}
