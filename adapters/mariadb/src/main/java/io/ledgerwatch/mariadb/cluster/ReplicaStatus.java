package io.ledgerwatch.mariadb.cluster;

import io.ledgerwatch.mariadb.server.Product;
import io.ledgerwatch.sql.Sql;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Set;

/**
 * What a source or a replica says of itself.
 *
 * @param life its server id, which is new at each start
 */
record ReplicaStatus(long life, LastGtids executed, Link link) {
  /** On MariaDB and on MySQL: the source lacks the replica's position. */
  private static final Set<Integer> CANNOT_SERVE = Set.of(1236, 13114);

  /** The thread that fetches a source's commits. */
  enum Receiver {
    STREAMING,
    DIALLING,
    STOPPED,
    /** Stopped by an error that another try may not meet. */
    FAILED,
    /** Stopped, because the source's binlog cannot take it on from where it is. */
    REFUSED
  }

  /**
   * Its replication threads.
   *
   * @param halted whether the applier has stopped at a commit that it cannot apply
   */
  record Link(Receiver receiver, LastGtids received, boolean applies, boolean halted) {
    static final Link NONE = new Link(Receiver.STOPPED, LastGtids.NONE, false, false);
  }

  static ReplicaStatus ask(Product product, Connection connection) throws SQLException {
    Link link =
        Sql.list(connection, row -> link(product, row), "SHOW REPLICA STATUS").stream()
            .findFirst()
            .orElse(Link.NONE);
    return Sql.list(
            connection,
            row ->
                new ReplicaStatus(
                    row.getLong(1),
                    product == Product.MYSQL
                        ? LastGtids.ofMysql(row.getString(2))
                        : LastGtids.ofMariadb(row.getString(2), row.getString(3)),
                    link),
            "SELECT @@server_id, "
                + product.either("@@gtid_binlog_pos, @@gtid_binlog_state", "@@gtid_executed"))
        .get(0);
  }

  boolean streams() {
    return link.receiver == Receiver.STREAMING;
  }

  /** Whether it has applied all that it ever will of what it has received. */
  boolean isSettled() {
    return !link.applies || executed.covers(link.received);
  }

  private static Link link(Product product, ResultSet row) throws SQLException {
    String word = product.either("Slave", "Replica");
    int error = row.getInt("Last_IO_Errno");
    Receiver receiver =
        switch (row.getString(word + "_IO_Running")) {
          case "Yes" -> Receiver.STREAMING;
          case "No" ->
              CANNOT_SERVE.contains(error)
                  ? Receiver.REFUSED
                  : error == 0 ? Receiver.STOPPED : Receiver.FAILED;
          default -> Receiver.DIALLING;
        };
    boolean applies = row.getString(word + "_SQL_Running").equals("Yes");
    return new Link(
        receiver,
        product == Product.MYSQL
            ? LastGtids.ofMysql(row.getString("Retrieved_Gtid_Set"))
            : LastGtids.ofMariadb(row.getString("Gtid_IO_Pos"), ""),
        applies,
        !applies && row.getInt("Last_SQL_Errno") != 0);
  }
}
