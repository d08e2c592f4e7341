package io.ledgerwatch.audit.borrowed;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.audit.copy.Copy;
import io.ledgerwatch.audit.copy.Notebook;
import io.ledgerwatch.audit.copy.SeenHeartbeat;
import io.ledgerwatch.audit.copy.Waits;
import io.ledgerwatch.audit.copy.WantedRows;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Goes through the history of a copy that is not atomic, so that a wrong row is caught even if it
 * heals. Each write must be a value that the store has had; if rows arrive in order, at about that
 * time. One call at a time.
 */
public final class OwnWrites {
  static final WantedRows ROWS =
      WantedRows.all(new KeyRange(0, WantedRows.HEARTBEAT.range().from()));

  private final Copy.Plain own;
  private final StorePast past;
  private final Departures departures;
  private final Optional<OrderedWrites> ordered;
  private final OwnCursor cursor;

  public OwnWrites(
      Copy.Plain own,
      StorePast past,
      Departures departures,
      Notebook notebook,
      Optional<OrderedWrites> ordered) {
    this.own = own;
    this.past = past;
    this.departures = departures;
    this.ordered = ordered;
    cursor = new OwnCursor(own, notebook);
  }

  OwnCursor cursor() {
    return cursor;
  }

  /**
   * Checks what is new, and returns the lender's position from which more may yet be found.
   *
   * @param ahead the lender's heartbeats above {@code after}, which the audit has not been shown
   */
  CompletableFuture<Long> check(List<SeenHeartbeat> ahead, long after) {
    return cursor
        .locate()
        .thenCompose(newest -> check(ahead, after, cursor.place().written(), newest))
        .exceptionallyCompose(failure -> goOn(failure, ahead, after));
  }

  private CompletableFuture<Long> check(
      List<SeenHeartbeat> ahead, long after, long from, long newest) {
    return ordered
        .map(writes -> writes.check(ahead, from, newest))
        .orElse(completedFuture(new OrderedWrites.Reach(newest, Long.MAX_VALUE)))
        .thenCompose(
            reach ->
                unknown(from, reach.own())
                    .thenCompose(written -> judge(written, ahead.get(0).position(), after))
                    .thenRun(() -> cursor.moveTo(cursor.place().through(reach.own())))
                    .thenApply(done -> reach.openFrom()));
  }

  /** Keeps only the writes that are in doubt, as after a restore the stretch is the whole run. */
  private CompletableFuture<Changes> unknown(long from, long through) {
    Changes kept = new Changes(16);
    Consumer<Changes> keep =
        page ->
            IntStream.of(past.unsure(page.keys(), page.after())).forEach(i -> kept.add(page, i));
    return from >= through
        ? completedFuture(kept)
        : own.changes(ROWS.range(), from, through, keep).thenApply(done -> kept);
  }

  private CompletableFuture<Void> judge(Changes written, long nextHeartbeat, long after) {
    return past.invented(written.keys(), written.after(), after)
        .thenAccept(
            rows -> IntStream.of(rows).forEach(i -> departures.wrote(nextHeartbeat, written, i)));
  }

  /** The lender's history may be the one that is gone, so the copy is asked for its own alone. */
  private CompletableFuture<Long> goOn(Throwable failure, List<SeenHeartbeat> ahead, long after) {
    return (Waits.isCollected(failure) ? cursor.passGap() : completedFuture(false))
        .thenCompose(
            moved -> moved ? check(ahead, after) : CompletableFuture.failedFuture(failure));
  }
}
