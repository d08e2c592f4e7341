package io.ledgerwatch.postgresql.cluster;

import io.ledgerwatch.postgresql.client.LedgerRole;
import io.ledgerwatch.postgresql.client.Manager;
import io.ledgerwatch.postgresql.client.PostgresServer;
import io.ledgerwatch.postgresql.client.SchemaNames;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** The text of a throwaway cluster's configuration files. */
final class Configuration {
  static final String SUPERUSER = "admin";

  /** The superuser, and the run's role, which owns the bank and may replicate. */
  static final String LOGINS =
      """
      host all admin 127.0.0.1/32 scram-sha-256
      host all postgres 127.0.0.1/32 scram-sha-256
      host replication admin 127.0.0.1/32 scram-sha-256
      host replication postgres 127.0.0.1/32 scram-sha-256""";

  /** The plan's settings come after these, and win. */
  private static final String DEFAULTS =
      """
      unix_socket_directories = ''
      wal_level = logical
      hot_standby_feedback = on
      max_connections = 400
      max_wal_senders = 40
      max_replication_slots = 40
      # Ingredients add subscriptions, each with workers of its own.
      max_worker_processes = 20
      max_logical_replication_workers = 12
      shared_buffers = 512MB
      max_wal_size = 4GB
      log_line_prefix = '%m [%p] '
      log_timezone = UTC
      log_checkpoints = off
      # Silent peers are noticed, and tried again, within a fault's few seconds.
      wal_receiver_timeout = 3s
      wal_sender_timeout = 10s
      wal_receiver_status_interval = 1s
      wal_retrieve_retry_interval = 200ms
      # New statistics leave dead catalog rows, whose removal can invalidate a standby's slots.
      autovacuum_analyze_threshold = 2000000000
      # A server that is killed leaves nothing in /dev/shm.
      dynamic_shared_memory_type = mmap
      """;

  private static final int KEPT_WAL_MB = 256;
  private static final String KEPT_WAL = "wal_keep_size = " + KEPT_WAL_MB + "MB\n";
  private static final String SHARED_MEMORY = "min_dynamic_shared_memory = 16MB\n";

  /** What Patroni sets by itself. */
  private static final String WITHOUT_MANAGER =
      """
      listen_addresses = '127.0.0.1'
      synchronous_standby_names = 'ANY 1 ("member-1", "member-2", "member-3")'
      """;

  /** What the cluster sets for each server, or cannot work without. */
  private static final List<String> RESERVED =
      List.of(
          "port",
          "listen_addresses",
          "cluster_name",
          "data_directory",
          "config_file",
          "hba_file",
          "ident_file",
          "primary_conninfo",
          "primary_slot_name",
          "wal_level",
          "hot_standby",
          "include",
          "include_dir",
          "include_if_exists");

  private Configuration() {}

  static void requireAllowed(Map<String, String> settings, Optional<Manager> manager) {
    for (String name : settings.keySet()) {
      if (!name.matches("[A-Za-z_][A-Za-z0-9_.]*")) {
        throw new IllegalArgumentException("store.settings: a name has only letters, digits and _");
      }
      if (RESERVED.contains(name.toLowerCase(Locale.ROOT))) {
        throw new IllegalArgumentException(
            "store.settings." + name + " is set by the throwaway cluster itself");
      }
      if (manager.isPresent()
          && (name.equalsIgnoreCase("wal_log_hints")
              || (manager.get().synchronous()
                  && name.equalsIgnoreCase("synchronous_standby_names")))) {
        throw new IllegalArgumentException("store.settings." + name + " is set by Patroni itself");
      }
    }
  }

  /** {@code own} is what differs from one server to the next. */
  static String of(int release, int segmentMb, Map<String, String> plan, Map<String, String> own) {
    Map<String, String> settings = new LinkedHashMap<>(plan);

    settings.put("ident_file", "/dev/null");
    settings.putAll(own);
    return settings.entrySet().stream()
        .map(each -> each.getKey() + " = '" + escaped(each.getValue()) + "'")
        .collect(Collectors.joining("\n", defaults(release, segmentMb) + WITHOUT_MANAGER, ""));
  }

  /** What a manager gives to every member. */
  static Map<String, String> shared(Map<String, String> plan) {
    Map<String, String> settings = new LinkedHashMap<>();
    (DEFAULTS + KEPT_WAL + SHARED_MEMORY)
        .lines()
        .filter(line -> !line.startsWith("#"))
        .map(line -> line.replace("'", "").split(" = ", 2))
        .forEach(setting -> settings.put(setting[0], setting[1]));
    plan.forEach((name, value) -> settings.put(name.toLowerCase(Locale.ROOT), value));
    return settings;
  }

  /** What a new server is given before its first start, one statement a line. */
  static String firstStatements(SchemaNames layout) {
    String database = SchemaNames.quote(layout.database());
    return "CREATE ROLE %s REPLICATION NOLOGIN\n%sGRANT CREATE ON DATABASE %s TO %1$s\n%s"
        .formatted(
            PostgresServer.DEFAULT_USER,
            layout.database().equals("postgres") ? "" : "CREATE DATABASE " + database + "\n",
            database,
            new LedgerRole(layout).statements(PostgresServer.DEFAULT_USER));
  }

  private static String defaults(int release, int segmentMb) {
    return DEFAULTS
        + (release >= 13 ? KEPT_WAL : "wal_keep_segments = " + KEPT_WAL_MB / segmentMb + "\n")
        + (release >= 14 ? SHARED_MEMORY : "");
  }

  private static String escaped(String value) {
    return value.replace("\\", "\\\\").replace("'", "''").replace("\n", "\\n");
  }
}
