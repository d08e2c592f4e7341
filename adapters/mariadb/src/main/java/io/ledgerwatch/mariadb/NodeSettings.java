package io.ledgerwatch.mariadb;

import io.ledgerwatch.api.MemberInfo;
import io.ledgerwatch.api.StoreAdapter;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.kit.Release;
import io.ledgerwatch.jdbc.JournalVariant;
import io.ledgerwatch.mariadb.server.Database;
import io.ledgerwatch.mariadb.server.MariaOptions;
import io.ledgerwatch.mariadb.server.MariaServer;
import io.ledgerwatch.mariadb.server.Product;
import io.ledgerwatch.mariadb.server.ReplicationMode;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What one node says of itself, and whether a run can be audited on it. */
record NodeSettings(
    String endpoint,
    MariaOptions options,
    Map<String, String> variables,
    Map<String, String> status) {
  private static final Pattern REPORTED =
      Pattern.compile(
          "innodb_flush_log_at_trx_commit|innodb_snapshot_isolation|sync_binlog"
              + "|group_replication_(consistency|single_primary_mode)");

  private static final Pattern OF_GALERA =
      Pattern.compile("wsrep_(retry_autocommit|slave_threads|sst_method)");
  private static final Pattern OF_REPLICAS =
      Pattern.compile("rpl_semi_sync_(source|master)_(enabled|timeout|wait_point)");

  static NodeSettings of(MariaServer server, Duration limit) {
    return server.once(limit, connection -> on(connection, server));
  }

  static NodeSettings on(Connection connection, MariaServer server) throws SQLException {
    return new NodeSettings(
        server.endpoint().toString(),
        server.options(),
        MariaServer.variables(connection),
        MariaServer.status(connection, "wsrep%"));
  }

  /** Empty if it does not answer. */
  static Stream<NodeSettings> ifUp(MariaServer server) {
    try {
      return Stream.of(of(server, Arrangement.QUICK));
    } catch (StoreException down) {
      return Stream.empty();
    }
  }

  MemberInfo info() {
    Map<String, String> shown = new TreeMap<>(variables);
    shown
        .keySet()
        .removeIf(
            REPORTED
                .asMatchPredicate()
                .or((isGalera() ? OF_GALERA : OF_REPLICAS).asMatchPredicate())
                .negate());
    String release = product().title() + " " + release(get("version"));
    return isGalera()
        ? new MemberInfo(
            endpoint,
            status.getOrDefault("wsrep_cluster_state_uuid", ""),
            status.getOrDefault("wsrep_gcomm_uuid", endpoint),
            release + " with Galera " + release(status.getOrDefault("wsrep_provider_version", "")),
            shown)
        : new MemberInfo(
            endpoint,
            get("group_replication_group_name"),
            variables.getOrDefault("server_uuid", "server_id " + get("server_id")),
            release,
            shown);
  }

  /** Refuses a node that cannot be audited, and gives the warnings for one that can. */
  List<String> check(StoreAdapter.Needs needs) {
    requireAsPlanned();
    if (needs.reads() && get("group_replication_single_primary_mode").equals("OFF")) {
      throw new IllegalArgumentException(
          "load.shared_limits needs serializable transactions, which a group with several primaries does not give");
    }
    Release lowest = product().lowest();
    JournalVariant.advising(
        () -> Release.in(get("version")).ifPresent(release -> release.require(lowest, endpoint)));
    List<String> wrong =
        amiss().entrySet().stream()
            .map(
                each ->
                    each.getKey() + " = " + (each.getValue().isEmpty() ? "''" : each.getValue()))
            .toList();
    if (!wrong.isEmpty()) {
      throw new IllegalArgumentException(
          endpoint
              + " needs "
              + String.join(", ", wrong)
              + (amiss().containsKey("wsrep_on")
                  ? "; for a source with replicas, set store.options.replication = \"semi-sync\" or \"async\""
                  : JournalVariant.ADVICE));
    }
    return get("innodb_flush_log_at_trx_commit").equals("1")
        ? List.of()
        : List.of("innodb_flush_log_at_trx_commit is not 1, so a crash may lose commits");
  }

  /** Refuses a database whose rows would not be in every node's binlog, under that name. */
  void requireReplicated(Connection connection, Database database, List<NodeSettings> members)
      throws SQLException {
    String name = database.name();
    if (!get("lower_case_table_names").equals("0") && !name.equals(name.toLowerCase(Locale.ROOT))) {
      throw new IllegalArgumentException(
          endpoint + " has lower_case_table_names, so write store.prefix in lower case");
    }
    Set<String> ids =
        members.stream().map(member -> member.get("server_uuid")).collect(Collectors.toSet());
    Optional<String> filter = Filters.excluding(connection, database, variables, ids);
    if (filter.isPresent()) {
      throw new IllegalArgumentException(
          "%s would leave the database %s out of replication, by its %s; change that, or choose a store.prefix that it lets through"
              .formatted(endpoint, database.quoted(), filter.get()));
    }
  }

  /** Refuses a server of another kind than the plan says. */
  void requireAsPlanned() {
    if (product() != options.product()) {
      throw new IllegalArgumentException(
          "%s is %s; set store.kind = \"%s\""
              .formatted(endpoint, product().title(), product().kind()));
    }
    boolean inGroup = !get("group_replication_group_name").isEmpty();
    if (inGroup != (options.replication() == ReplicationMode.GROUP)) {
      throw new IllegalArgumentException(
          endpoint
              + (inGroup
                  ? " has a group_replication_group_name; set store.options.replication = \"group\""
                  : " is in no group; set store.options.replication = \"semi-sync\" or \"async\""));
    }
    if (get("wsrep_on").equals("ON") && !isGalera()) {
      throw new IllegalArgumentException(
          endpoint + " is a Galera node; set store.options.replication = \"galera\"");
    }
  }

  /** A setting that keeps the run's commits out of its binlog. */
  Optional<String> unfit(Connection connection, Database database) throws SQLException {
    return Stream.concat(
            amiss().keySet().stream().map(name -> name + " = " + get(name)),
            Filters.excluding(connection, database, variables, Set.of()).stream()
                .map(filter -> "a " + filter + " that leaves out " + database.quoted()))
        .findFirst();
  }

  /** The settings that it needs and lacks. MySQL removes a setting once it has only that value. */
  private Map<String, String> amiss() {
    Map<String, String> needed =
        new TreeMap<>(Map.of("log_bin", "ON", "binlog_format", "ROW", "binlog_row_image", "FULL"));
    if (product() == Product.MARIADB) {
      needed.putAll(Map.of("log_slave_updates", "ON", "log_bin_compress", "OFF"));
    } else {
      needed.putAll(
          Map.of(
              "log_replica_updates",
              "ON",
              "gtid_mode",
              "ON",
              "binlog_order_commits",
              "ON",
              "binlog_row_value_options",
              ""));
      if (!Set.of("0", "1").contains(get("replica_parallel_workers"))) {
        needed.put("replica_preserve_commit_order", "ON");
      }
      needed.keySet().retainAll(variables.keySet());
    }
    if (isGalera()) {
      needed.putAll(Map.of("wsrep_on", "ON", "wsrep_gtid_mode", "ON"));
    }
    needed.entrySet().removeIf(each -> each.getValue().equals(get(each.getKey())));
    return needed;
  }

  private Product product() {
    return get("version").contains("MariaDB") ? Product.MARIADB : Product.MYSQL;
  }

  private boolean isGalera() {
    return options.replication() == ReplicationMode.GALERA;
  }

  String get(String name) {
    return variables.getOrDefault(name, "");
  }

  private static String release(String text) {
    return Release.in(text).map(Release::toString).orElse("unknown");
  }
}
