package io.ledgerwatch.postgresql;

import io.ledgerwatch.api.MemberInfo;
import io.ledgerwatch.api.Style;
import io.ledgerwatch.api.kit.Release;
import io.ledgerwatch.jdbc.JournalVariant;
import io.ledgerwatch.postgresql.client.PostgresOptions;
import io.ledgerwatch.postgresql.client.PostgresServer;
import io.ledgerwatch.sql.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** What a server says of itself, and what that means for a run. */
record ServerInfo(Map<String, String> settings, String release, boolean mayReplicate) {
  private static final String SETTINGS =
      """
      SELECT name, current_setting(name) FROM pg_settings WHERE name IN ('fsync',
        'synchronous_commit', 'synchronous_standby_names', 'full_page_writes', 'wal_level',
        'data_checksums', 'hot_standby_feedback', 'max_slot_wal_keep_size')""";

  /** Managed services grant replication through a role, so the attribute alone does not tell. */
  private static final String ABILITIES =
      """
      SELECT current_setting('server_version'),
        EXISTS (SELECT FROM pg_roles WHERE rolname = current_user AND (rolreplication OR rolsuper)
          OR rolname = 'rds_replication' AND pg_has_role(oid, 'USAGE'))""";

  /** Members of one cluster may share every name, but do not start in the same microsecond. */
  private static final String IDENTITY =
      """
      SELECT (pg_control_system()).system_identifier::text, current_setting('cluster_name'),
        format('port %s, up since %s', current_setting('port'),
          pg_postmaster_start_time() AT TIME ZONE 'UTC')""";

  static ServerInfo on(Connection connection) throws SQLException {
    Map<String, String> settings = new TreeMap<>();
    Sql.list(connection, row -> Map.entry(row.getString(1), row.getString(2)), SETTINGS)
        .forEach(setting -> settings.put(setting.getKey(), setting.getValue()));
    return Sql.list(
            connection,
            row -> new ServerInfo(settings, row.getString(1), row.getBoolean(2)),
            ABILITIES)
        .get(0);
  }

  static MemberInfo member(PostgresServer server, boolean owned) {
    boolean named = owned && server.options().manager().isEmpty();
    return server.call(
        PostgresServer.QUICK,
        connection -> {
          ServerInfo facts = on(connection);
          return Sql.list(
                  connection,
                  row ->
                      new MemberInfo(
                          server.endpoint().toString(),
                          row.getString(1),
                          row.getString(named ? 2 : 3),
                          "PostgreSQL " + facts.release,
                          facts.settings),
                  IDENTITY)
              .get(0);
        });
  }

  /** Refuses a primary whose history cannot be had in the way that the plan has chosen. */
  void requireFit(PostgresServer server) {
    if (server.options().keepsJournal()) {
      requireRelease(server);
      return;
    }
    JournalVariant.advising(
        () -> {
          requireRelease(server);
          undecodable()
              .ifPresent(
                  need -> {
                    throw new IllegalArgumentException(
                        "to read PostgreSQL's history, a run " + need);
                  });
        });
  }

  void requireRelease(PostgresServer server) {
    Release.in(release + ".0")
        .orElseThrow()
        .require(server.options().lowestRelease(), "PostgreSQL at " + server.endpoint());
  }

  /** Why this server's WAL cannot be decoded, if it cannot. */
  Optional<String> undecodable() {
    List<String> needs = new ArrayList<>();
    if (!is("wal_level", "logical")) {
      needs.add("needs wal_level = logical, and a restart after that change");
    }
    if (!mayReplicate) {
      needs.add("needs a login with REPLICATION: ALTER ROLE name REPLICATION");
    }
    return Optional.of(String.join("; and it ", needs)).filter(all -> !all.isEmpty());
  }

  /** The settings and habits under which PostgreSQL does not promise to keep the money. */
  List<String> warnings(PostgresOptions options, Style style, int members) {
    List<String> warnings = new ArrayList<>();
    for (String name : List.of("fsync", "full_page_writes")) {
      if (is(name, "off")) {
        warnings.add(name + " is off: PostgreSQL documents that power loss can then corrupt data");
      }
    }
    if (is("synchronous_commit", "off")) {
      warnings.add(
          "synchronous_commit is off: PostgreSQL documents that a crash can undo such commits");
    } else if (members > 1
        && (is("synchronous_standby_names", "") || is("synchronous_commit", "local"))) {
      warnings.add(
          "commits wait for no standby: PostgreSQL documents that a failover can undo them");
    }
    if (style == Style.READ_WRITE && options.isolation().equals("read committed")) {
      warnings.add(
          "transfers read and then write at read committed: PostgreSQL documents that such"
              + " updates can be lost");
    }
    if (options.trustsWarnedCommit()) {
      warnings.add(
          "a commit that came with a warning counts as acknowledged, though no standby may have it");
    }
    if (!options.promotesMostAdvanced()) {
      warnings.add("a failover promotes the standby that is behind, which can lack commits");
    }
    if (List.of("direct", "new-slot").contains(options.subscriber())) {
      warnings.add("the subscriber may get ahead of the standbys, and keep what a failover undoes");
    }
    return warnings;
  }

  private boolean is(String setting, String value) {
    return value.equals(settings.get(setting));
  }
}
