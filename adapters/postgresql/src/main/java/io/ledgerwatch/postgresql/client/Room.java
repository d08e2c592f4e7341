package io.ledgerwatch.postgresql.client;

import io.ledgerwatch.api.StoreAdapter.Needs;
import io.ledgerwatch.sql.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Optional;

/**
 * What a server has a fixed amount of: as much as is free, or as much as a run needs. This is the
 * one place that says what a run needs, and the manual's figures are these.
 */
public record Room(int connections, int slots, int walSenders) {
  /** Connections that a run leaves free for the server's other users. */
  public static final int SPARE = 5;

  /** Beside a worker node's writers: its reads, and its watch for a new primary. */
  private static final int WORKER_READS = 4;

  /** Snapshots, constant reads and history, on the primary and on a copy that is only read. */
  private static final int AUDITOR_ON_PRIMARY = 12;

  private static final int AUDITOR_ON_COPY = 8;

  /** The launcher's, the pin's, the fill's, and the loop that guards the slot. */
  private static final int ONCE = 8;

  /** The reader of the audit, one for a search, and two that are being replaced. */
  private static final int FEEDS = 4;

  /**
   * Another role's sessions show no type, so all in a database count, WAL senders too. A slot of
   * this run's name is about to be dropped.
   */
  private static final String FREE =
      """
      SELECT least(
          current_setting('max_connections')::int
            - (SELECT sum(setting::int) FROM pg_settings
                WHERE name IN ('superuser_reserved_connections', 'reserved_connections'))
            - (SELECT sum(numbackends) FROM pg_stat_database WHERE datid <> 0),
          (SELECT rolconnlimit - (SELECT count(*) FROM pg_stat_activity WHERE usesysid = r.oid)
            FROM pg_roles r WHERE rolname = session_user AND rolconnlimit >= 0 AND NOT rolsuper),
          (SELECT datconnlimit - pg_stat_get_db_numbackends(oid) FROM pg_database
            WHERE datname = current_database() AND datconnlimit >= 0
              AND current_setting('is_superuser') = 'off')),
        current_setting('max_replication_slots')::int - (SELECT count(*) FROM pg_replication_slots
          WHERE NOT starts_with(slot_name, current_setting('application_name'))),
        current_setting('max_wal_senders')::int - (SELECT count(*) FROM pg_stat_replication)""";

  /**
   * Slots and WAL senders that a run leaves free once it has what it needs. A base backup takes two
   * senders.
   */
  public static final int SPARE_STREAMS = 2;

  /** Whether the run has more slots or senders than it needs, and leaves too few. */
  private static final String CROWDS =
      """
      WITH run AS (SELECT current_setting('application_name') AS name)
      SELECT 'max_replication_slots' FROM pg_replication_slots, run
        HAVING count(*) FILTER (WHERE starts_with(slot_name, name) AND slot_type = 'logical') > %d + 1
          AND count(*) + %d > current_setting('max_replication_slots')::int
      UNION ALL SELECT 'max_wal_senders' FROM pg_stat_replication, run
        HAVING count(*) FILTER (WHERE application_name = name) > %1$d
          AND count(*) + %2$d > current_setting('max_wal_senders')::int"""
          .formatted(FEEDS, SPARE_STREAMS);

  /** Fails on a new replication connection that, with its slot, takes what is spare. */
  public static void requireSpareStreams(Connection connection) throws SQLException {
    Optional<String> setting = Sql.text(connection, CROWDS);
    if (setting.isPresent()) {
      throw new SQLException(
          "one more reader of the WAL would leave others too little of " + setting.get());
    }
  }

  /** What the server has free for this login now. */
  public static Room on(Connection connection) throws SQLException {
    return Sql.list(connection, row -> new Room(row.getInt(1), row.getInt(2), row.getInt(3)), FREE)
        .get(0);
  }

  public static Room neededOnPrimary(PostgresOptions options, Needs needs) {
    int connections =
        needs.workerNodes()
                * (options.inFlight() * (options.transfersApart() ? 2 : 1) + WORKER_READS)
            + needs.auditors() * AUDITOR_ON_PRIMARY
            + ONCE;
    return options.keepsJournal() ? new Room(connections + FEEDS, 0, 0) : withHistory(connections);
  }

  /** On a standby, or on a follower whose history is not read. */
  public static Room neededOnCopy(Needs needs) {
    return new Room(needs.workerNodes() + needs.auditors() * AUDITOR_ON_COPY + ONCE, 0, 0);
  }

  /** What reading a server's history adds to some connections. */
  public static Room withHistory(int connections) {
    return new Room(connections + FEEDS, FEEDS + 1, FEEDS);
  }

  /**
   * How many more writers a node may open, which has opened some beyond what the run needs. Every
   * node asks by itself, so each takes a small part, and never more in all than it leaves. The
   * auditors' connections may not be open yet.
   */
  public int moreWriters(int beyondNeed) {
    return Math.max(0, (connections - SPARE - 2 * AUDITOR_ON_PRIMARY - beyondNeed) / 8);
  }

  /** What this free room lacks, with the remedy, as words that follow "a run". */
  public Optional<String> lacks(Room needed) {
    if (slots < needed.slots) {
      return lack(needed.slots, "replication slots", slots, "raise max_replication_slots");
    }
    if (walSenders < needed.walSenders) {
      return lack(needed.walSenders, "WAL senders", walSenders, "raise max_wal_senders");
    }
    if (needed.connections > 0 && connections < needed.connections + SPARE) {
      return lack(
          needed.connections + SPARE,
          "connections, of which it leaves " + SPARE + " to others,",
          connections,
          "raise max_connections, or the CONNECTION LIMIT of the role or the database; or lower"
              + " harness.worker_nodes, harness.auditors or store.options.in_flight");
    }
    return Optional.empty();
  }

  private static Optional<String> lack(int needed, String what, int free, String remedy) {
    return Optional.of(
        "needs %d free %s and has %d; %s".formatted(needed, what, Math.max(0, free), remedy));
  }
}
