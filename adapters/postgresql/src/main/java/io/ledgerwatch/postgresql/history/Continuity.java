package io.ledgerwatch.postgresql.history;

import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.postgresql.client.Origin;
import io.ledgerwatch.postgresql.client.Position;
import io.ledgerwatch.postgresql.client.PostgresServer;
import io.ledgerwatch.postgresql.client.Publication;
import io.ledgerwatch.sql.Sql;
import java.util.Optional;

/** The tokens of {@link CopyState}, from views that every role may read. */
public final class Continuity {
  /**
   * When one backend is killed, the server recovers from its WAL with the same start time and
   * timeline. But every crash recovery resets the statistics.
   */
  private static final String RECOVERED =
      "SELECT coalesce(extract(epoch FROM stats_reset), 0)::text FROM pg_stat_archiver";

  private Continuity() {}

  /** A server's life and tail. */
  public static CopyState of(PostgresServer server) {
    return server.call(
        PostgresServer.QUICK,
        connection -> {
          Position at = Position.on(connection);
          String life = at.started() + " " + Sql.text(connection, RECOVERED).orElseThrow();
          return new CopyState(
              life, life + " " + at.timeline(), "", 0, server.reads().answerers().balances());
        });
  }

  /** The same, with the history that the primary gives. */
  public static CopyState withHistory(CopyState own, PostgresServer primary) {
    Slot slot = Slot.of(primary.layout());
    return primary.call(
        PostgresServer.QUICK,
        connection -> {
          long timeline = Position.on(connection).timeline();
          String note = slot.note(connection);
          Origin origin = Publication.of(primary.layout()).origin(connection);
          String history = timeline + " " + Slot.identity(note) + " from " + origin.start();
          Optional<Long> from = start(origin, note);
          // A promoted server goes on with the old primary's WAL, and so does a new slot. So
          // whatever is gone above the start was lost.
          long began = origin.followsALoss() ? 0 : from.orElse(CopyState.NOT_RECORDED);
          return new CopyState(own.life(), own.tail(), history, from.orElse(0L), own.mayGoBack())
              .begunAt(began);
        });
  }

  /** The version above which the WAL is the run's history; empty until it has had a slot. */
  static Optional<Long> start(Origin origin, String note) {
    return origin.start() > 0 ? Optional.of(origin.start()) : Slot.began(note).map(lsn -> lsn - 1);
  }
}
