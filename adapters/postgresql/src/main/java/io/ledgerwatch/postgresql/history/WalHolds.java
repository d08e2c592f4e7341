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
import java.util.Optional;

/**
 * Has each standby keep the WAL that the run's slot keeps on the primary, for the {@link
 * PromotionFeed} to read. A promoted server keeps it until the pin has reached its new slot. Each
 * hold is a temporary physical slot, so it ends with this process, or once that stands still.
 */
final class WalHolds implements AutoCloseable {
  private static final String NAME = "? || '_hold_' || pg_backend_pid()";

  /** It takes none of the slots that the server would need as the primary. */
  private static final String TAKE =
      """
      SELECT pg_create_physical_replication_slot(name, true, true) FROM CAST(%s AS text) AS name
      WHERE (SELECT count(*) + ? < current_setting('max_replication_slots')::int
          AND count(*) FILTER (WHERE slot_name = name) = 0 FROM pg_replication_slots)"""
          .formatted(NAME);

  private static final String OWN = " FROM pg_replication_slots WHERE slot_name = " + NAME;

  /** One caller at a time uses {@code session}, so that it has one connection. */
  private record Hold(PostgresServer server, Connections session) {}

  /** A primary whose slot has all that the audit needs, and where that slot's WAL begins. */
  private record Settled(PostgresServer primary, long from) {}

  private final Members members;
  private final Slot slot;
  private final List<Hold> holds;

  WalHolds(Members members) {
    this.members = members;
    slot = Slot.of(members.servers().get(0).layout());
    holds = members.servers().stream().map(each -> new Hold(each, each.expiring())).toList();
  }

  synchronized void renew() {
    Optional<Settled> settled = settled();
    // One that is away is tried again at the next turn.
    var unused = Pool.askEach(holds, hold -> hold.session.call(on -> renew(hold, on, settled)));
  }

  @Override
  public void close() {
    holds.forEach(hold -> hold.session.close());
  }

  private Optional<Settled> settled() {
    try {
      PostgresServer primary = members.primary();
      long from =
          primary.call(
              PostgresServer.QUICK, on -> slot.promotion(on).isEmpty() ? slot.restartPoint(on) : 0);
      return from == 0 ? Optional.empty() : Optional.of(new Settled(primary, from));
    } catch (StoreException noPrimary) {
      return Optional.empty();
    }
  }

  private boolean renew(Hold hold, Connection on, Optional<Settled> settled) throws SQLException {
    // A call that timed out would end the session, and the hold with it.
    PostgresServer.limit(on, PostgresServer.USUAL.multipliedBy(4));
    if (settled.isPresent() && settled.get().primary.equals(hold.server)) {
      Sql.text(on, "SELECT pg_drop_replication_slot(slot_name)" + OWN, slot.name());
      return false;
    }
    Sql.text(on, TAKE, slot.name(), Room.withHistory(0).slots());
    if (settled.isPresent()) {
      String goal = Lsn.text(settled.get().from);
      String move = "SELECT pg_replication_slot_advance(slot_name, ?::pg_lsn)";
      Sql.text(on, move + OWN + " AND restart_lsn < ?::pg_lsn", goal, slot.name(), goal);
    }
    return true;
  }
}
