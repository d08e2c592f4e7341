package io.ledgerwatch.postgresql.history;

import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.postgresql.client.Origin;
import io.ledgerwatch.postgresql.client.Position;
import io.ledgerwatch.postgresql.client.PostgresServer;
import io.ledgerwatch.postgresql.client.Publication;
import io.ledgerwatch.postgresql.client.Subscription;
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

  /** The same, with the history that the primary's slot gives. */
  public static CopyState withHistory(CopyState own, PostgresServer primary) {
    Slot slot = Slot.of(primary.layout());
    return primary.call(
        PostgresServer.QUICK,
        connection -> {
          long timeline = Position.on(connection).timeline();
          // Asked first: a slot is named before it is made, so its start never gets an older name.
          long start = slot.start(connection).orElse(0L);
          String note = slot.note(connection);
          Optional<Long> promotion = slot.promotion(connection);
          String kind = start == 0 ? " after " : promotion.isPresent() ? " before " : " ";
          String history = timeline + kind + Slot.identity(note);
          long served = promotion.orElse(start);
          Origin origin = Publication.of(primary.layout()).origin(connection);
          long from = Math.max(origin.start(), origin.era() + served - 1);
          if (origin.cause().equals(Subscription.RELOADED)) {
            return new CopyState(
                    own.life(),
                    own.tail(),
                    history + " from " + origin.start(),
                    from,
                    own.mayGoBack())
                .begunAt(origin.start());
          }
          // A promoted server goes on with the old primary's WAL, so whatever it lacks is lost. So
          // is what came before a renewal: nobody saw what was done to the tables meanwhile.
          long began =
              Slot.wasPromoted(note, timeline) || origin.start() > 0
                  ? 0
                  : Slot.began(note, timeline).map(lsn -> lsn - 1).orElse(CopyState.NOT_RECORDED);
          return new CopyState(own.life(), own.tail(), history, from, own.mayGoBack())
              .begunAt(began);
        });
  }
}
