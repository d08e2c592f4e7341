package io.ledgerwatch.mariadb.cluster;

import io.ledgerwatch.mariadb.server.Database;

/** The statements that make a throwaway cluster's users, one to a line. */
final class Logins {
  /** The run's own user. */
  static final String RUN = "ledgerwatch";

  /** The superuser, for the operator, the replicas and the plan's commands. Galera has none. */
  static final String ADMIN = "admin";

  private Logins() {}

  /** Any name will do. */
  static String ofGalera(Database database, String password) {
    return "FLUSH PRIVILEGES;\n" + run("", database, password, "BINLOG MONITOR");
  }

  static String ofReplicas(Database database, String password) {
    return database
            .product()
            .either(
                "FLUSH PRIVILEGES;\n"
                    + run(RUN, database, password, "BINLOG MONITOR, SLAVE MONITOR"),
                """
                SET sql_log_bin = OFF;
                ALTER USER root@localhost ACCOUNT LOCK;
                %s
                GRANT SELECT ON performance_schema.* TO '%s'@'127.0.0.1';"""
                    .formatted(run(RUN, database, password, "REPLICATION CLIENT"), RUN))
        + """

        CREATE USER '%s'@'127.0.0.1' IDENTIFIED BY '%s';
        GRANT ALL ON *.* TO '%1$s'@'127.0.0.1' WITH GRANT OPTION;"""
            .formatted(ADMIN, password);
  }

  /** The documented privileges, and DELETE for whoever wants to damage a row by hand. */
  private static String run(String user, Database database, String password, String monitor) {
    boolean hasSetup = database.columns().setup().isPresent();
    return """
        CREATE USER '%s'@'127.0.0.1' IDENTIFIED BY '%s';
        GRANT %s ON %s.* TO '%1$s'@'127.0.0.1';
        GRANT REPLICATION SLAVE, %s ON *.* TO '%1$s'@'127.0.0.1';"""
        .formatted(
            user,
            password,
            hasSetup ? "ALL" : "SELECT, INSERT, UPDATE, DELETE, CREATE, DROP, TRIGGER",
            database.quoted(),
            monitor);
  }
}
