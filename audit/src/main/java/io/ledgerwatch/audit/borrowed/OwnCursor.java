package io.ledgerwatch.audit.borrowed;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.audit.copy.Copy;
import io.ledgerwatch.audit.copy.HeartbeatIndex;
import io.ledgerwatch.audit.copy.HistoryEdges;
import io.ledgerwatch.audit.copy.Notebook;
import io.ledgerwatch.audit.copy.SeenHeartbeat;
import io.ledgerwatch.audit.copy.Waits;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a place in a follower's own history through compactions, wipes and restores. It passes over
 * nothing of this run that the follower still serves. One call at a time.
 */
final class OwnCursor {
  /** What a history says now of a heartbeat that it once had. */
  private enum Sign {
    KEPT,
    CHANGED,
    NONE
  }

  private final Copy.Plain own;
  private final Notebook notebook;
  private final HistoryEdges edges;
  private OwnPlace place = OwnPlace.UNKNOWN;

  OwnCursor(Copy.Plain own, Notebook notebook) {
    this.own = own;
    this.notebook = notebook;
    edges = new HistoryEdges((after, through) -> HeartbeatIndex.read(own, after, through));
  }

  OwnPlace place() {
    return place;
  }

  void moveTo(OwnPlace next) {
    place = next;
  }

  /** Passes over what the copy has written so far, which before the opening is not this run's. */
  CompletableFuture<Void> startNow() {
    return state()
        .thenCompose(
            state -> own.newest().thenAccept(at -> place = OwnPlace.at(state.history(), at)));
  }

  /** Makes the place one that is served now, and returns the copy's newest position. */
  CompletableFuture<Long> locate() {
    return (place.written() < 0 ? startNow().thenCompose(done -> state()) : state())
        .thenCompose(
            state ->
                own.newest()
                    .thenCompose(newest -> locate(state, newest).thenApply(done -> newest)));
  }

  /** Passes over any writes that are next in turn and gone, and says whether the place moved. */
  CompletableFuture<Boolean> passGap() {
    long before = place.written();
    return locate()
        .thenCompose(newest -> state().thenCompose(state -> passGap(state, newest)))
        .thenApply(done -> place.written() != before);
  }

  private CompletableFuture<Void> locate(CopyState state, long newest) {
    return (newest < place.written() ? completedFuture(Sign.CHANGED) : follow(newest))
        .thenCompose(
            sign -> {
              if (sign == Sign.KEPT) {
                return completedFuture(null);
              }
              return sign == Sign.CHANGED || place.isReplacedBy(state.history())
                  ? startAgain(state, newest)
                  : passGap(state, newest);
            })
        .thenRun(() -> place = place.under(state.history()));
  }

  /** Goes from the last heartbeat to the latest, if the history still has the former. */
  private CompletableFuture<Sign> follow(long newest) {
    return signOf(place.last(), newest, beats -> place = place.seeing(beats));
  }

  private CompletableFuture<Sign> signOf(
      @Nullable SeenHeartbeat known, long through, Consumer<List<SeenHeartbeat>> ifKept) {
    if (known == null) {
      return completedFuture(Sign.NONE);
    }
    return HeartbeatIndex.read(own, known.position() - 1, through)
        .thenApply(
            beats -> {
              if (!beats.contains(known)) {
                return Sign.CHANGED;
              }
              ifKept.accept(beats);
              return Sign.KEPT;
            })
        .exceptionallyCompose(
            failure ->
                Waits.isCollected(failure)
                    ? completedFuture(Sign.NONE)
                    : CompletableFuture.failedFuture(failure));
  }

  /** A backup may hold an earlier run's writes too, below the start of this one. */
  private CompletableFuture<Void> startAgain(CopyState state, long newest) {
    SeenHeartbeat first = place.first();
    return signOf(first, first == null ? 0 : Math.min(first.position(), newest), beats -> {})
        .thenCompose(
            sign ->
                sign == Sign.KEPT
                    ? completedFuture(place.rewound())
                    : firstServed(0, state, newest).thenApply(at -> OwnPlace.at("", at)))
        .thenAccept(
            next -> {
              notebook.writesLost(own.name(), true);
              place = next.under(state.history());
            })
        .thenCompose(done -> passGap(state, newest));
  }

  private CompletableFuture<Void> passGap(CopyState state, long newest) {
    return firstServed(place.written(), state, newest)
        .thenCompose(
            at ->
                HeartbeatIndex.read(own, at, newest)
                    .thenAcceptBoth(state(), (beats, now) -> resumeAt(at, beats, state, now)));
  }

  private void resumeAt(long at, List<SeenHeartbeat> beats, CopyState asked, CopyState now) {
    if (!now.history().equals(asked.history())) {
      throw Waits.notYet("its history was replaced while it was read");
    }
    if (at > place.written()) {
      notebook.writesLost(own.name(), false);
    }
    place = place.through(at).seeing(beats);
  }

  private CompletableFuture<Long> firstServed(long from, CopyState state, long newest) {
    long lowest = Math.max(from, state.historyStart());
    return lowest >= newest ? completedFuture(newest) : edges.firstServed(lowest, newest);
  }

  private CompletableFuture<CopyState> state() {
    return own.store().state(own.name());
  }
}
