package io.ledgerwatch.mariadb.cluster;

import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Puts a throwaway server's options together. */
final class ServerOptions {
  /** The one option to which a plan adds. */
  static final String PROVIDER_OPTIONS = "wsrep_provider_options";

  private static final Map<String, String> DEFAULTS =
      Map.of(
          "innodb_flush_log_at_trx_commit", "1",
          "sync_binlog", "1",
          "innodb_buffer_pool_size", "256M",
          "max_connections", "2000",
          "max_binlog_size", "16M",
          "binlog_expire_logs_seconds", "900");

  /** More of them, for MariaDB. */
  static final Map<String, String> MARIADB =
      Map.of(
          "innodb_log_file_size", "32M",
          "log_slave_updates", "ON",
          "binlog_format", "ROW",
          "binlog_annotate_row_events", "OFF",
          "log_warnings", "1");

  private static final Set<String> THE_SCRIPTS =
      Set.of("datadir", "tmpdir", "user", "defaults_file", "server_id");

  private ServerOptions() {}

  /** The start of the options that tie a server to its place, which a plan cannot change. */
  static Map<String, String> layout(ClusterSite site, int port) {
    Map<String, String> layout = new TreeMap<>();
    layout.put("port", Integer.toString(port));
    layout.put("bind_address", "127.0.0.1");
    layout.put("socket", GaleraOperator.SOCKET);
    layout.put("pid_file", "server.pid");
    layout.put("skip_name_resolve", "ON");
    layout.put("log_bin", "binlog");
    if (site.makesPrograms()) {
      layout.put("log_bin_trust_function_creators", "ON");
    }
    return layout;
  }

  static Map<String, String> merged(
      Map<String, String> defaults, Map<String, String> layout, Map<String, String> plan) {
    Map<String, String> all = new TreeMap<>(DEFAULTS);
    all.putAll(defaults);
    all.putAll(layout);
    plan.forEach(
        (given, value) -> {
          String name = given.toLowerCase(Locale.ROOT).replace('-', '_');
          String meant = name.replaceFirst("^loose_", "");
          if (name.equals(PROVIDER_OPTIONS)) {
            all.merge(name, value, (ours, theirs) -> ours + ";" + theirs);
          } else if (layout.containsKey(meant) || THE_SCRIPTS.contains(meant)) {
            throw new IllegalArgumentException(
                "store.settings." + given + " is part of the throwaway cluster's layout");
          } else {
            all.put(name, value);
          }
        });
    return all;
  }
}
