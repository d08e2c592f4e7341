package io.ledgerwatch.mariadb;

import io.ledgerwatch.api.MemberInfo;
import io.ledgerwatch.api.StoreAdapter;
import io.ledgerwatch.api.kit.Release;
import io.ledgerwatch.mariadb.server.Database;
import io.ledgerwatch.mariadb.server.MariaServer;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/** What one node says of itself, and whether a run can be audited on it. */
record NodeSettings(String endpoint, Map<String, String> variables, Map<String, String> status) {
  private static final Release LOWEST = new Release(10, 11, 0);

  private static final Map<String, String> NEEDED =
      new TreeMap<>(
          Map.of(
              "wsrep_on", "ON",
              "wsrep_gtid_mode", "ON",
              "log_bin", "ON",
              "log_slave_updates", "ON",
              "log_bin_compress", "OFF",
              "binlog_format", "ROW",
              "binlog_row_image", "FULL"));

  private static final List<String> REPORTED =
      List.of(
          "innodb_flush_log_at_trx_commit",
          "innodb_snapshot_isolation",
          "sync_binlog",
          "wsrep_retry_autocommit",
          "wsrep_slave_threads",
          "wsrep_sst_method");

  static NodeSettings of(MariaServer server, Duration limit) {
    return server.once(
        limit,
        connection ->
            new NodeSettings(
                server.endpoint().toString(),
                MariaServer.variables(connection),
                MariaServer.status(connection, "wsrep%")));
  }

  boolean isSynced() {
    return "Synced".equals(status.get("wsrep_local_state_comment"));
  }

  /** A GTID of the cluster's, less its last part. */
  String gtidStart() {
    return get("wsrep_gtid_domain_id") + "-" + get("server_id") + "-";
  }

  MemberInfo info() {
    Map<String, String> shown = new TreeMap<>(variables);
    shown.keySet().retainAll(REPORTED);
    return new MemberInfo(
        endpoint,
        status.getOrDefault("wsrep_cluster_state_uuid", ""),
        status.getOrDefault("wsrep_gcomm_uuid", endpoint),
        "MariaDB "
            + release(get("version"))
            + " with Galera "
            + release(status.getOrDefault("wsrep_provider_version", "")),
        shown);
  }

  /** Refuses a node that cannot be audited, and gives the warnings for one that can. */
  List<String> check(StoreAdapter.Needs needs) {
    if (!get("version").contains("MariaDB")) {
      throw new IllegalArgumentException(endpoint + " is not MariaDB; MySQL is not supported");
    }
    Release.in(get("version")).ifPresent(release -> release.require(LOWEST, endpoint));
    List<String> wrong = amiss(variables).map(name -> name + " = " + NEEDED.get(name)).toList();
    if (!wrong.isEmpty()) {
      throw new IllegalArgumentException(endpoint + " needs " + String.join(", ", wrong));
    }
    if (get("gtid_domain_id").equals(get("wsrep_gtid_domain_id"))) {
      throw new IllegalArgumentException(
          endpoint
              + " needs a gtid_domain_id other than its wsrep_gtid_domain_id, or its local"
              + " statements would take the cluster's numbers");
    }
    long kept = Long.parseLong(get("binlog_expire_logs_seconds"));
    if (kept != 0 && kept < needs.history().toSeconds()) {
      throw new IllegalArgumentException(
          endpoint
              + " needs binlog_expire_logs_seconds of "
              + needs.history().toSeconds()
              + " or more");
    }
    return get("innodb_flush_log_at_trx_commit").equals("1")
        ? List.of()
        : List.of("innodb_flush_log_at_trx_commit is not 1, so a crash may lose commits");
  }

  /** Refuses a database whose rows would not be in every node's binlog, under that name. */
  void requireReplicated(Connection connection, Database database) throws SQLException {
    String name = database.name();
    if (!get("lower_case_table_names").equals("0") && !name.equals(name.toLowerCase(Locale.ROOT))) {
      throw new IllegalArgumentException(
          endpoint + " has lower_case_table_names, so write store.prefix in lower case");
    }
    Optional<String> filter = Filters.on(connection, variables).excluding(database);
    if (filter.isPresent()) {
      throw new IllegalArgumentException(
          "%s would leave the database %s out of replication, by its %s; change that, or choose a store.prefix that it lets through"
              .formatted(endpoint, database.quoted(), filter.get()));
    }
  }

  /** A setting that a node has now, and that keeps the run's commits out of its binlog. */
  static Optional<String> unfit(Connection connection, Database database) throws SQLException {
    Map<String, String> now = MariaServer.variables(connection);
    return Stream.concat(
            amiss(now).map(name -> name + " = " + now.get(name)),
            Filters.on(connection, now).excluding(database).stream()
                .map(filter -> "a " + filter + " that leaves out " + database.quoted()))
        .findFirst();
  }

  private static Stream<String> amiss(Map<String, String> variables) {
    return NEEDED.keySet().stream()
        .filter(name -> !Objects.equals(NEEDED.get(name), variables.get(name)));
  }

  private String get(String name) {
    return variables.getOrDefault(name, "");
  }

  private static String release(String text) {
    return Release.in(text).map(Release::toString).orElse("unknown");
  }
}
