package io.ledgerwatch.mariadb.cluster;

import io.ledgerwatch.mariadb.server.Product;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The statements that make a server a source or a replica. */
record Roles(Product product, boolean semiSync) {
  /** After this it acknowledges nothing, and goes on applying what it has. */
  static final List<String> STOP_RECEIVING = List.of("STOP REPLICA IO_THREAD");

  /** This drops what it has received and not applied. */
  static final List<String> DETACH = List.of("STOP REPLICA", "RESET REPLICA ALL");

  /** Lets the run's login in. */
  static List<String> admit(Product product) {
    return List.of(
        product.either("SET GLOBAL max_user_connections = 0", "SET GLOBAL offline_mode = OFF"));
  }

  List<String> takeWrites() {
    return Stream.concat(Stream.of("SET GLOBAL read_only = OFF"), admit(product).stream()).toList();
  }

  List<String> lead() {
    return Stream.concat(DETACH.stream(), waitForReplicas(true).stream()).toList();
  }

  List<String> follow(TendedServer source) {
    List<String> statements = new ArrayList<>(waitForReplicas(false));
    if (product == Product.MARIADB) {
      statements.add("SET GLOBAL gtid_slave_pos = @@gtid_binlog_pos");
    }
    String change =
        product.either(
            """
            CHANGE MASTER TO MASTER_HOST = '127.0.0.1', MASTER_PORT = %d, MASTER_USER = '%s',
              MASTER_PASSWORD = '%s', MASTER_USE_GTID = slave_pos, MASTER_CONNECT_RETRY = 1,
              MASTER_HEARTBEAT_PERIOD = 0.5""",
            """
            CHANGE REPLICATION SOURCE TO SOURCE_HOST = '127.0.0.1', SOURCE_PORT = %d,
              SOURCE_AUTO_POSITION = 1, SOURCE_CONNECT_RETRY = 1, SOURCE_RETRY_COUNT = 0,
              SOURCE_HEARTBEAT_PERIOD = 0.5, GET_SOURCE_PUBLIC_KEY = 1""");
    statements.add(change.formatted(source.front(), Logins.ADMIN, source.password()));
    // Given here, the password stays off the disk.
    statements.add(
        "START REPLICA"
            + product.either(
                "", " USER = '%s' PASSWORD = '%s'".formatted(Logins.ADMIN, source.password())));
    return statements;
  }

  /** A replica must not wait: its applier would, for replicas of its own. */
  private List<String> waitForReplicas(boolean waits) {
    String statement =
        "SET GLOBAL rpl_semi_sync_%s_enabled = %s, GLOBAL rpl_semi_sync_%s_enabled = %s"
            .formatted(
                product.either("master", "source"),
                waits,
                product.either("slave", "replica"),
                !waits);
    return semiSync ? List.of(statement) : List.of();
  }
}
