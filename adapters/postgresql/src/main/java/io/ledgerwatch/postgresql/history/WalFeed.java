package io.ledgerwatch.postgresql.history;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.kit.Feed;
import io.ledgerwatch.postgresql.client.PostgresServer;
import io.ledgerwatch.sql.Sql;
import java.time.Duration;
import java.util.Optional;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * One server's commits, from one stream after another. A stream's slot never moves, so it holds WAL
 * and old catalog rows that the run's slot has let go. When that is too much, a new stream starts
 * from the run's slot, and takes over with no pause. Both are open at once, so they read one
 * history. While a long transaction holds the run's slot back, a new stream would gain nothing, and
 * the old one goes on.
 */
final class WalFeed implements Feed {
  private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(1);

  /** However little WAL it holds, a stream does not keep catalog rows for longer. */
  private static final Duration MAX_AGE = Duration.ofMinutes(5);

  /** A successor that has not taken over by then is given up, and another is tried. */
  private static final Duration MAX_OVERLAP = Duration.ofMinutes(3);

  private static final Duration BETWEEN_TRIES = Duration.ofSeconds(10);

  /**
   * The share of the WAL budget at which a stream is replaced. One that cannot be ends at twice
   * that.
   */
  private static final double MOST_HELD = 0.25;

  /** A limit of -1 is none. */
  private static final String HELD =
      """
      SELECT (coalesce(run.restart_lsn, pg_current_wal_lsn()) - own.restart_lsn) / least(?, nullif(
          pg_size_bytes(current_setting('max_slot_wal_keep_size')), -1))::numeric,
        coalesce(run.restart_lsn, pg_current_wal_lsn()) - '0/0'
      FROM pg_replication_slots own LEFT JOIN pg_replication_slots run ON run.slot_name = ?
      WHERE own.slot_name = ?""";

  /** The share of the budget that only this stream holds, and where a new one would begin. */
  private record Held(double share, long restart) {}

  private final PostgresServer server;
  private final LongFunction<WalStream> streams;
  private final long neededUntil;
  private WalStream stream;
  private @Nullable Successor successor;
  private long complete;
  private long lookedAt = System.nanoTime();
  private long openedAt = lookedAt;
  private long overlapsSince;

  /** Whether a try to replace this stream has failed, as when the server has no slot free. */
  private boolean missed;

  /**
   * Opens the first stream.
   *
   * @param streams opens the commits above an LSN
   * @param neededUntil it ends, in favour of a quicker feed, once the run's slot has passed this
   */
  WalFeed(PostgresServer server, long after, LongFunction<WalStream> streams, long neededUntil) {
    this.neededUntil = neededUntil;
    this.server = server;
    this.streams = streams;
    complete = after;
    stream = streams.apply(after);
  }

  @Override
  public long next(Changes into) throws InterruptedException {
    look();
    if (successor != null && successor.hasArrived() && complete >= successor.after()) {
      takeOver(successor.arrived(), into);
    } else {
      complete = stream.next(into);
    }
    return complete;
  }

  @Override
  public void idle() {
    stream.idle();
    look();
  }

  /** A sender that answers is decoding, or has reached the end of the WAL. */
  @Override
  public boolean canStick() {
    return false;
  }

  @Override
  public void close() {
    stream.close();
    dropSuccessor();
  }

  private void takeOver(Successor.Arrived next, Changes into) {
    stream.close();
    stream = next.stream();
    successor = null;
    missed = false;
    openedAt = overlapsSince;
    for (int i = 0; i < next.changes().size(); i++) {
      if (next.changes().versions().get(i) > complete) {
        into.add(next.changes(), i);
      }
    }
    complete = Math.max(complete, next.through());
    stream.skipThrough(complete);
  }

  private void look() {
    if (successor != null && successor.hasArrived()) {
      try {
        successor.arrived().stream().idle();
      } catch (StoreException e) {
        dropSuccessor();
        missed = true;
      }
    }
    long now = System.nanoTime();
    if (now - lookedAt < BETWEEN_LOOKS.toNanos()) {
      return;
    }
    if (successor != null && successor.wasOvertaken()) {
      dropSuccessor();
    }
    if (successor != null
        && now - overlapsSince > (successor.hasFailed() ? BETWEEN_TRIES : MAX_OVERLAP).toNanos()) {
      dropSuccessor();
      missed = true;
    }
    held().ifPresent(held -> replaceIfDue(held, now));
    // Counted from the answer, or a slow link would leave no time for reading.
    lookedAt = System.nanoTime();
  }

  private void replaceIfDue(Held held, long now) {
    if (held.restart() > neededUntil) {
      throw new StoreException(
          StoreException.Kind.UNAVAILABLE, "the server need no longer decode its WAL");
    }
    if (missed && held.share() > 2 * MOST_HELD) {
      throw new StoreException(
          StoreException.Kind.UNAVAILABLE,
          "a reader's slot on " + server.endpoint() + " held too much WAL, and is replaced");
    }
    boolean old = held.share() > 0 && now - openedAt > MAX_AGE.toNanos();
    if (successor == null && (old || held.share() > MOST_HELD)) {
      // The server skips commits at least three times as fast as it sends them.
      successor = new Successor(complete + Math.max(0, complete - held.restart()) / 2, streams);
      overlapsSince = now;
    }
  }

  /** Empty if the server did not say. If it is gone, the stream finds that out. */
  private Optional<Held> held() {
    try {
      return server
          .call(
              PostgresServer.QUICK,
              connection ->
                  Sql.list(
                      connection,
                      row -> new Held(row.getDouble(1), row.getLong(2)),
                      HELD,
                      server.options().walBudgetBytes(),
                      server.layout().runName(),
                      stream.slot()))
          .stream()
          .findFirst();
    } catch (StoreException e) {
      return Optional.empty();
    }
  }

  private void dropSuccessor() {
    if (successor != null) {
      successor.close();
      successor = null;
    }
  }
}
