package io.ledgerwatch.mariadb.server;

import io.ledgerwatch.sql.Sql;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;

/**
 * One row of a replica's status.
 *
 * @param columns by MySQL's names, in lower case
 */
public record ReplicaChannel(Map<String, String> columns) {
  public static List<ReplicaChannel> all(Connection connection, Product product)
      throws SQLException {
    return Sql.list(
        connection,
        ReplicaChannel::read,
        product.either("SHOW ALL SLAVES STATUS", "SHOW REPLICA STATUS"));
  }

  /** The {@code server_id} of the server to which it last connected. */
  public long source() {
    return Long.parseLong(get("source_server_id"));
  }

  public boolean receives() {
    return get("replica_io_running").equals("Yes");
  }

  public boolean applies() {
    return get("replica_sql_running").equals("Yes");
  }

  /** The number of the error at which it has stopped applying commits, or 0. */
  public int haltedBy() {
    return applies() ? 0 : Integer.parseInt(get("last_sql_errno"));
  }

  public String get(String column) {
    return columns.getOrDefault(column, "");
  }

  private static ReplicaChannel read(ResultSet row) throws SQLException {
    Map<String, String> columns = new HashMap<>();
    ResultSetMetaData names = row.getMetaData();
    for (int i = 1; i <= names.getColumnCount(); i++) {
      String name = names.getColumnLabel(i).toLowerCase(Locale.ROOT);
      columns.put(
          name.replace("master", "source").replace("slave", "replica"),
          Objects.toString(row.getString(i), ""));
    }
    return new ReplicaChannel(columns);
  }
}
