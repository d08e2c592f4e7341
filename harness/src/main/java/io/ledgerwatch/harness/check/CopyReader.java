package io.ledgerwatch.harness.check;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.capture.Piece;
import io.ledgerwatch.audit.capture.PieceTally;
import io.ledgerwatch.harness.ClosableLoop;
import io.ledgerwatch.harness.capture.Auditors;
import io.ledgerwatch.wire.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads one copy, and asks again for as long as the copy may yet answer. */
public final class CopyReader {
  private static final Duration RETRY = Duration.ofMillis(200);
  private static final Duration LOOK_AGAIN = Duration.ofMillis(30);

  /** A leader that was cut off needs a moment to hear that another has verified those versions. */
  private static final long COLLECTED_NANOS = Duration.ofSeconds(3).toNanos();

  private final ClosableLoop scope;
  private final Auditors auditors;
  private final String copy;
  private final int snapshotPieces;
  private final Runnable collected;
  private long answers;
  private int openReads;
  private @Nullable Long unavailableAt;
  private String trouble = "no answer yet";

  /**
   * Reads until it is closed.
   *
   * @param snapshotPieces its share of the auditors, so that a silent copy cannot take every turn
   * @param collected runs if the copy no longer has what is asked for
   */
  public CopyReader(
      Loop loop, Auditors auditors, String copy, int snapshotPieces, Runnable collected) {
    this.scope = new ClosableLoop(loop);
    this.auditors = auditors;
    this.copy = copy;
    this.snapshotPieces = snapshotPieces;
    this.collected = collected;
  }

  public void close() {
    scope.close();
  }

  /** How many answers have come; it grows while the copy makes headway. */
  public long answers() {
    return answers;
  }

  /** The last thing that went wrong. */
  public String trouble() {
    return trouble;
  }

  boolean wasUnavailableSince(long nanos) {
    return unavailableAt != null && unavailableAt - nanos > 0;
  }

  /** Whether its history has a break for each crash, which may be met long after that crash. */
  boolean breaksAtEachCrash() {
    return auditors.layout().hasSeparateLog(copy) && !auditors.layout().isNumbered(copy);
  }

  public void newest(Consumer<Long> done) {
    persist(() -> auditors.newest(copy), done);
  }

  /**
   * Where to go on after a gap. A separate log is read from just after its break, since what a node
   * logs while it catches up shows the rows that it came back with. Others go on from their newest.
   */
  void newStart(long lost, Consumer<Long> done) {
    newest(
        newest -> {
          boolean searched = auditors.layout().hasSeparateLog(copy);
          earliestServed(searched ? Math.min(lost, newest) : newest, newest, newest, done);
        });
  }

  private void earliestServed(long bad, long good, long newest, Consumer<Long> done) {
    if (good - bad <= 1) {
      done.accept(good);
      return;
    }
    long middle = bad + (good - bad) / 2;
    scope.when(
        heartbeats(middle, newest),
        (shown, failure) ->
            earliestServed(
                failure == null ? bad : middle, failure == null ? middle : good, newest, done));
  }

  /** Waits until the copy shows some heartbeat above a position, and gives the position of each. */
  public void heartbeats(
      long after, Predicate<Heartbeat> wanted, Consumer<Map<Heartbeat, Long>> done) {
    heartbeats(after, null, wanted, newest -> Map.of(), done);
  }

  /**
   * The same; {@code standIn} may end the wait when the copy shows none up to its newest position.
   *
   * @param anchor the heartbeat that was found at {@code after}, if one was
   */
  void heartbeats(
      long after,
      @Nullable Heartbeat anchor,
      Predicate<Heartbeat> wanted,
      LongFunction<Map<Heartbeat, Long>> standIn,
      Consumer<Map<Heartbeat, Long>> done) {
    persist(
        () ->
            auditors
                .newest(copy)
                .thenCompose(
                    newest ->
                        anchored(after, anchor, newest)
                            .thenApply(shown -> Map.entry(newest, shown))),
        answer -> {
          Map<Heartbeat, Long> shown = answer.getValue();
          shown.keySet().removeIf(wanted.negate());
          shown = shown.isEmpty() ? standIn.apply(answer.getKey()) : shown;
          if (shown.isEmpty()) {
            // A read that is stuck says more, and holds the checks up first.
            trouble = openReads > 0 ? trouble : "it has not shown the next heartbeat";
            answers--;
            scope.schedule(LOOK_AGAIN, () -> heartbeats(after, anchor, wanted, standIn, done));
          } else {
            done.accept(shown);
          }
        });
  }

  public void read(Piece whole, Consumer<TalliedRead> done) {
    List<Piece> pieces = auditors.layout().split(whole);
    List<Piece> order = new ArrayList<>(pieces);
    // In key order, every auditor would ask the same storage node at once.
    Collections.shuffle(order, new Random(whole.through()));
    Queue<Piece> unread = new ArrayDeque<>(order);
    List<PieceTally> tallies = new ArrayList<>();
    Consumer<PieceTally> add =
        tally -> {
          tallies.add(tally);
          if (tallies.size() == pieces.size()) {
            openReads--;
            done.accept(
                new TalliedRead(
                    pieces, tallies.stream().reduce(PieceTally.ZERO, PieceTally::plus)));
          }
        };
    openReads++;
    for (int i = 0; i < (whole.snapshot() ? snapshotPieces : pieces.size()); i++) {
      readNext(unread, add);
    }
  }

  private void readNext(Queue<Piece> unread, Consumer<PieceTally> add) {
    Piece piece = unread.poll();
    if (piece != null) {
      persist(() -> auditors.tally(piece), add.andThen(tally -> readNext(unread, add)));
    }
  }

  /**
   * A separate log that was replaced by another member's may use an old position for another
   * commit.
   */
  private CompletableFuture<Map<Heartbeat, Long>> anchored(
      long after, @Nullable Heartbeat anchor, long newest) {
    if (anchor == null || newest <= after || !breaksAtEachCrash()) {
      return heartbeats(after, newest);
    }
    return heartbeats(after - 1, newest)
        .thenApply(
            shown -> {
              if (!Objects.equals(shown.get(anchor), after)) {
                throw new StoreException(
                    StoreException.Kind.COLLECTED, "its history was replaced at " + after);
              }
              return shown;
            });
  }

  private CompletableFuture<Map<Heartbeat, Long>> heartbeats(long after, long newest) {
    Map<Heartbeat, Long> shown = new HashMap<>();
    if (newest <= after) {
      return CompletableFuture.completedFuture(shown);
    }
    return auditors
        .read(Piece.history(copy, KeyRange.single(Heartbeat.KEY), after, newest))
        .thenApply(
            capture -> {
              Changes changes = capture.changesIn(KeyRange.ALL);
              for (int i = 0; i < changes.size(); i++) {
                shown.putIfAbsent(Heartbeat.read(changes.after(), i), changes.versions().get(i));
              }
              return shown;
            });
  }

  private <T> void persist(Supplier<CompletableFuture<T>> ask, Consumer<T> answered) {
    persist(ask, answered, null);
  }

  private <T> void persist(
      Supplier<CompletableFuture<T>> ask, Consumer<T> answered, @Nullable Long goneSince) {
    scope.when(
        ask.get(),
        (answer, failure) -> {
          if (failure == null) {
            answers++;
            answered.accept(answer);
            return;
          }
          StoreException cause = StoreException.of(failure);
          trouble = String.valueOf(cause.getMessage());
          long now = scope.nanoTime();
          if (cause.kind() == StoreException.Kind.UNAVAILABLE) {
            unavailableAt = now;
          }
          Long since =
              cause.kind() == StoreException.Kind.COLLECTED
                  ? Objects.requireNonNullElse(goneSince, now)
                  : null;
          if (since != null && now - since > COLLECTED_NANOS) {
            collected.run();
          } else {
            scope.schedule(RETRY, () -> persist(ask, answered, since));
          }
        });
  }
}
