package io.ledgerwatch.mariadb.cluster;

import io.ledgerwatch.mariadb.server.Product;
import io.ledgerwatch.mariadb.server.ReplicaChannel;
import io.ledgerwatch.sql.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Optional;
import java.util.Set;

/**
 * What a source or a replica says of itself.
 *
 * @param life its server id, which is new at each start
 */
record ReplicaStatus(long life, LastGtids executed, Link link, Optional<Conflict> conflict) {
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
    static final Link NONE = new Link(Receiver.STOPPED, LastGtids.of(""), false, false);
  }

  static ReplicaStatus ask(Product product, Connection connection) throws SQLException {
    Link link =
        ReplicaChannel.all(connection, product).stream()
            .map(channel -> link(product, channel))
            .findFirst()
            .orElse(Link.NONE);
    Optional<Conflict> conflict =
        link.halted ? Conflict.ask(product, connection) : Optional.empty();
    return Sql.list(
            connection,
            row ->
                new ReplicaStatus(
                    row.getLong(1),
                    LastGtids.of(row.getString(2), row.getString(3)),
                    link,
                    conflict),
            "SELECT @@server_id, "
                + product.either(
                    "@@gtid_binlog_pos, @@gtid_binlog_state", "@@gtid_executed, @@gtid_executed"))
        .get(0);
  }

  boolean streams() {
    return link.receiver == Receiver.STREAMING;
  }

  /** Whether it has applied all that it ever will of what it has received. */
  boolean isSettled() {
    return !link.applies || executed.covers(link.received);
  }

  private static Link link(Product product, ReplicaChannel channel) {
    int error = Integer.parseInt(channel.get("last_io_errno"));
    Receiver receiver =
        switch (channel.get("replica_io_running")) {
          case "Yes" -> Receiver.STREAMING;
          case "No" ->
              CANNOT_SERVE.contains(error)
                  ? Receiver.REFUSED
                  : error == 0 ? Receiver.STOPPED : Receiver.FAILED;
          default -> Receiver.DIALLING;
        };
    String received = channel.get(product.either("gtid_io_pos", "retrieved_gtid_set"));
    return new Link(receiver, LastGtids.of(received), channel.applies(), channel.haltedBy() != 0);
  }
}
