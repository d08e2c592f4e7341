package io.ledgerwatch.postgresql.history;

import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.kit.Pool;
import io.ledgerwatch.postgresql.client.Lsn;
import io.ledgerwatch.postgresql.client.Members;
import io.ledgerwatch.postgresql.client.PostgresServer;
import io.ledgerwatch.postgresql.client.Room;
import io.ledgerwatch.sql.Connections;
import io.ledgerwatch.sql.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/**
 * Has each member keep the WAL that the audit needs, for the {@link GapFeed} to read when the run's
 * slot is gone: a standby has none, and a manager may drop the primary's. Each hold is a temporary
 * physical slot, which Patroni leaves alone. It ends with this process, or once that stands still.
 */
final class WalHolds implements AutoCloseable {
  private static final String NAME = "? || '_hold_' || pg_backend_pid()";

  /**
   * It takes none of the slots that the server would need as the primary, and a second hold takes
   * no spare one.
   */
  private static final String TAKE =
      """
      SELECT pg_create_physical_replication_slot(name, true, true) FROM CAST(%s AS text) AS name
      WHERE (SELECT count(*) FILTER (WHERE slot_type = 'physical' OR NOT starts_with(slot_name, ?))
            + ? + ? * (count(*) FILTER (WHERE starts_with(slot_name, ? || '_hold_')) > 0)::int
            < current_setting('max_replication_slots')::int
          AND count(*) FILTER (WHERE slot_name = name) = 0 FROM pg_replication_slots)"""
          .formatted(NAME);

  private static final String OWN = " FROM pg_replication_slots WHERE slot_name = " + NAME;

  private final Members members;
  private final Slot slot;

  /** One caller at a time uses each, so that it has one connection. */
  private final List<Connections> holds;

  WalHolds(Members members) {
    this.members = members;
    slot = Slot.of(members.servers().get(0).layout());
    holds = members.servers().stream().map(PostgresServer::expiring).toList();
  }

  synchronized void renew(long pin) {
    long from = needed(pin);
    // One that is away is tried again at the next turn.
    var unused = Pool.askEach(holds, hold -> hold.call(on -> renew(on, from)));
  }

  @Override
  public void close() {
    holds.forEach(Connections::close);
  }

  /** Where the WAL of the run's slot begins; 0 unless that slot has all the commits above a pin. */
  private long needed(long pin) {
    try {
      return members
          .primary()
          .call(
              PostgresServer.QUICK,
              on -> {
                long from = slot.restartPoint(on);
                return slot.start(on).orElse(Long.MAX_VALUE) <= pin % Lsn.ERA + 1 ? from : 0;
              });
    } catch (StoreException noPrimary) {
      return 0;
    }
  }

  private boolean renew(Connection on, long from) throws SQLException {
    // A call that timed out would end the session, and the hold with it.
    PostgresServer.limit(on, PostgresServer.USUAL.multipliedBy(4));
    Sql.text(
        on,
        TAKE,
        slot.name(),
        slot.name(),
        Room.withHistory(0).slots(),
        Room.SPARE_STREAMS,
        slot.name());
    String goal = Lsn.text(from);
    String move = "SELECT pg_replication_slot_advance(slot_name, ?::pg_lsn)";
    return Sql.text(on, move + OWN + " AND restart_lsn < ?::pg_lsn", goal, slot.name(), goal)
        .isPresent();
  }
}
