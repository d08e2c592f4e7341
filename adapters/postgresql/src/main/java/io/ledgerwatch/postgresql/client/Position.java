package io.ledgerwatch.postgresql.client;

import java.sql.Connection;
import java.sql.SQLException;

/**
 * Where a server stands.
 *
 * @param newest every commit record that starts here or before is flushed, or on a standby replayed
 * @param timeline on a standby, the highest that it has noted in its control file
 * @param started when the server started, as text
 */
public record Position(boolean writable, long newest, long timeline, String started) {
  static final String IS_AURORA = "to_regproc('pg_catalog.aurora_version') IS NOT NULL";

  /**
   * Aurora shows its WAL only on a writer that decodes it. Any other server is at 0 of timeline 0.
   */
  private static final String TEXT =
      """
      SELECT NOT pg_is_in_recovery(),
        CASE WHEN hidden THEN '0/1' WHEN pg_is_in_recovery() THEN pg_last_wal_replay_lsn()
          ELSE pg_current_wal_flush_lsn() END::text,
        CASE WHEN hidden THEN '0'
          WHEN pg_is_in_recovery() THEN to_hex((pg_control_recovery()).min_recovery_end_timeline)
          ELSE left(pg_walfile_name(pg_current_wal_flush_lsn()), 8) END,
        extract(epoch FROM pg_postmaster_start_time())::text
      FROM (SELECT %s AND (pg_is_in_recovery() OR current_setting('wal_level') <> 'logical')) AS wal (hidden)"""
          .formatted(IS_AURORA);

  public static final Query<Position> QUERY =
      Query.row(
          row ->
              new Position(
                  row.getBoolean(1),
                  // The server gives the place after the last record, where the next will start.
                  Lsn.parse(row.getString(2)) - 1,
                  Long.parseLong(row.getString(3), 16),
                  row.getString(4)),
          TEXT);

  public boolean showsWal() {
    return newest > 0;
  }

  public static Position of(PostgresServer server) {
    return server.call(PostgresServer.QUICK, Position::on);
  }

  public static Position on(Connection connection) throws SQLException {
    return QUERY.on(connection);
  }
}
