package io.ledgerwatch.postgresql.history;

import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.postgresql.client.Origin;
import io.ledgerwatch.postgresql.client.Position;
import io.ledgerwatch.postgresql.client.PostgresServer;
import io.ledgerwatch.postgresql.client.Publication;
import io.ledgerwatch.postgresql.client.Query;
import java.util.Map;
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
    Query<String> recovered = Query.row(row -> row.getString(1), RECOVERED);
    Query<CopyState> query =
        Position.QUERY.and(
            recovered,
            (at, since) -> {
              String life = at.started() + " " + since;
              return new CopyState(
                  life, life + " " + at.timeline(), "", 0, server.reads().answerers().balances());
            });
    return server.call(PostgresServer.QUICK, query::on);
  }

  /** What the primary says of the history, which is every member's. */
  public record History(long timeline, String note, Origin origin) {
    public static History of(PostgresServer primary) {
      Publication publication = Publication.of(primary.layout());
      Query<History> query =
          Position.QUERY.and(
              publication.note().and(publication.origin(), Map::entry),
              (at, noted) -> new History(at.timeline(), noted.getKey(), noted.getValue()));
      return primary.call(PostgresServer.QUICK, query::on);
    }

    public CopyState addTo(CopyState own) {
      String history = timeline + " " + Slot.identity(note) + " from " + origin.start();
      Optional<Long> from = start(origin, note);
      // A promoted server goes on with the old primary's WAL, and so does a new slot. So whatever
      // is gone above the start was lost.
      long began = origin.followsALoss() ? 0 : from.orElse(CopyState.NOT_RECORDED);
      return new CopyState(own.life(), own.tail(), history, from.orElse(0L), own.mayGoBack())
          .begunAt(began);
    }
  }

  /** The version above which the WAL is the run's history; empty until it has had a slot. */
  static Optional<Long> start(Origin origin, String note) {
    return origin.start() > 0 ? Optional.of(origin.start()) : Slot.began(note).map(lsn -> lsn - 1);
  }
}
