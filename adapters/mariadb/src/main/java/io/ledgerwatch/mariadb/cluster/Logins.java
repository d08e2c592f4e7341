package io.ledgerwatch.mariadb.cluster;

/** The statements that make a throwaway cluster's users, one to a line. */
final class Logins {
  /** The run's own user. */
  static final String RUN = "ledgerwatch";

  /** The superuser, for the operator, the replicas and the plan's commands. Galera has none. */
  static final String ADMIN = "admin";

  private Logins() {}

  /** Any name will do. */
  static String ofGalera(ClusterSite site, String password) {
    return "FLUSH PRIVILEGES;\n" + run("", site, password, "BINLOG MONITOR");
  }

  static String ofReplicas(ClusterSite site, String password) {
    return site.database()
            .product()
            .either(
                "FLUSH PRIVILEGES;\n" + run(RUN, site, password, "BINLOG MONITOR, SLAVE MONITOR"),
                """
                SET sql_log_bin = OFF;
                ALTER USER root@localhost ACCOUNT LOCK;
                %s
                GRANT SELECT ON performance_schema.* TO '%s'@'127.0.0.1';"""
                    .formatted(
                        run(
                            RUN,
                            site,
                            password,
                            "REPLICATION CLIENT"
                                + (site.options().twoPhase() ? ", XA_RECOVER_ADMIN" : "")),
                        RUN))
        + """

        CREATE USER '%s'@'127.0.0.1' IDENTIFIED BY '%s';
        GRANT ALL ON *.* TO '%1$s'@'127.0.0.1' WITH GRANT OPTION;"""
            .formatted(ADMIN, password);
  }

  /**
   * The documented privileges, and DELETE for whoever wants to damage a row by hand. An upkeep job
   * may flush.
   */
  private static String run(String user, ClusterSite site, String password, String monitor) {
    return """
        CREATE USER '%s'@'127.0.0.1' IDENTIFIED BY '%s';
        GRANT %s ON %s.* TO '%1$s'@'127.0.0.1';
        GRANT REPLICATION SLAVE, %s ON *.* TO '%1$s'@'127.0.0.1';"""
        .formatted(
            user,
            password,
            site.makesPrograms() ? "ALL" : "SELECT, INSERT, UPDATE, DELETE, CREATE, DROP, TRIGGER",
            site.database().quoted(),
            site.hasIngredients() ? monitor + ", RELOAD" : monitor);
  }
}
