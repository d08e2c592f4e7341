package io.ledgerwatch.postgresql;

import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.postgresql.client.Members;
import io.ledgerwatch.postgresql.client.Position;
import io.ledgerwatch.postgresql.client.PostgresServer;
import io.ledgerwatch.sql.Connections;
import io.ledgerwatch.sql.Shelter;
import io.ledgerwatch.sql.Sql;
import java.sql.Connection;
import java.sql.SQLException;

/**
 * An older snapshot on the primary, which then prunes no row that a standby's snapshot needs.
 * Without it, and without {@code hot_standby_feedback}, the standby would stop its replay for that
 * snapshot, and cancel it after {@code max_standby_streaming_delay}.
 */
final class StandbyShelter implements Shelter {
  private static final String EXPOSED =
      "SELECT 1 WHERE pg_is_in_recovery() AND current_setting('hot_standby_feedback') = 'off'";
  private static final String NAP = "SELECT pg_sleep(0.02)";
  private static final int MOST_NAPS = 100;

  private final Connections connections;
  private final Connection held;

  private StandbyShelter(Connections connections) {
    this.connections = connections;
    held = connections.take();
  }

  /** A standby is read all the same if it is far behind, or if there is no primary. */
  static Shelter over(Connection snapshot, Members members) throws SQLException {
    if (Sql.text(snapshot, EXPOSED).isEmpty()) {
      return NONE;
    }
    PostgresServer primary;
    StandbyShelter shelter;
    try {
      primary = members.primary();
      shelter = new StandbyShelter(primary.reads());
    } catch (StoreException noPrimary) {
      return NONE;
    }
    try {
      long from = shelter.begin();
      Sql.execute(snapshot, "ROLLBACK");
      for (int naps = 0; naps < MOST_NAPS && Position.on(snapshot).newest() < from; naps++) {
        Sql.execute(snapshot, NAP);
      }
      primary.layout().beginSnapshot(snapshot);
      return shelter;
    } catch (SQLException e) {
      shelter.close();
      throw e;
    }
  }

  @Override
  public void renew() {
    var unused = tries("SELECT 1");
  }

  @Override
  public void close() {
    connections.giveBack(held, tries("ROLLBACK"));
  }

  /** Gives a place in the WAL that is later than the snapshot, or 0 if the primary is silent. */
  private long begin() {
    try {
      PostgresServer.limit(held, PostgresServer.QUICK);
      Sql.execute(held, "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY");
      return Position.on(held).newest();
    } catch (SQLException silent) {
      return 0;
    }
  }

  private boolean tries(String statement) {
    try {
      Sql.execute(held, statement);
      return true;
    } catch (SQLException gone) {
      return false;
    }
  }
}
