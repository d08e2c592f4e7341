package io.ledgerwatch.harness.check;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.capture.Capture;
import io.ledgerwatch.audit.capture.Piece;
import io.ledgerwatch.audit.capture.PieceTally;
import io.ledgerwatch.harness.ClosableLoop;
import io.ledgerwatch.harness.Futures;
import io.ledgerwatch.harness.capture.Auditors;
import io.ledgerwatch.harness.capture.PieceSet;
import io.ledgerwatch.harness.facts.Chain;
import io.ledgerwatch.harness.facts.FactKeeper;
import io.ledgerwatch.harness.facts.Facts;
import io.ledgerwatch.harness.facts.OpeningScans;
import io.ledgerwatch.harness.facts.Unanswered;
import io.ledgerwatch.wire.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Reads all that one copy serves, and asks again for as long as the copy may yet answer. */
public final class CopyReader {
  private static final Duration RETRY = Duration.ofMillis(200);
  private static final Duration LOOK_AGAIN = Duration.ofMillis(30);
  private static final Duration TOKEN_LIMIT = Duration.ofMillis(750);
  private static final long LEAST_SPAN = 1024;

  /** Some seconds of load. A copy shows no progress until it has served all that was asked for. */
  private static final int HEARTBEATS_IN_A_PART = 32;

  private final ClosableLoop scope;
  private final Auditors auditors;
  private final FactKeeper keeper;
  private final String copy;
  private final int snapshotPieces;
  private final Holes holes;

  /** The history in which the last heartbeat was found. */
  private String history = "";

  /** How many positions one request for heartbeats may cover. */
  private long span = Long.MAX_VALUE;

  /** It is worked out once, so that slices stay the same when auditors come and go. */
  private List<PieceSet> sliceOrder = List.of();

  private long answers;
  private long scanned;
  private int openReads;
  private String trouble = "no answer yet";

  /**
   * Reads until it is closed.
   *
   * @param snapshotPieces its share of the auditors, so that a silent copy cannot take every turn
   */
  public CopyReader(
      Loop loop, Auditors auditors, FactKeeper keeper, String copy, int snapshotPieces) {
    this.scope = new ClosableLoop(loop);
    this.auditors = auditors;
    this.keeper = keeper;
    this.copy = copy;
    this.snapshotPieces = snapshotPieces;
    holes = new Holes(auditors, keeper, copy);
  }

  public void close() {
    scope.close();
  }

  Auditors auditors() {
    return auditors;
  }

  /** How many answers have come; it grows while the copy makes headway. */
  public long answers() {
    return answers;
  }

  /** How many pieces of snapshots have been tallied. */
  long scanned() {
    return scanned;
  }

  /**
   * Whether all calls for a snapshot are made at once. Otherwise it already keeps the copy as busy
   * as it may, and a second one beside it would only slow it down.
   */
  boolean scansAtOnce() {
    Piece accounts = Piece.snapshot(copy, KeyRange.table(Keys.ACCOUNTS), 0);
    return auditors.sets(auditors.layout().split(accounts)).size()
        <= auditors.callsAtOnce(accounts, snapshotPieces);
  }

  /** How long its snapshots take, as far as the opening or an earlier leader has shown. */
  long knownScanNanos() {
    long millis = keeper.facts().part(OpeningScans.NONE).millis().getOrDefault(copy, 0L);
    return Duration.ofMillis(Math.max(millis, keeper.view().gauges().snapshotMillis())).toNanos();
  }

  /** Empty if some of that snapshot is known to be gone. */
  Optional<SlicedScan> slice(Piece accounts, Duration patience) {
    if (!holes.in(accounts).isEmpty()) {
      return Optional.empty();
    }
    int atOnce = auditors.callsAtOnce(accounts, snapshotPieces);
    sliceOrder = sliceOrder.isEmpty() ? ScanOrder.ofSlices(auditors, accounts, atOnce) : sliceOrder;
    return Optional.of(new SlicedScan(scope, auditors, accounts, sliceOrder, atOnce, patience));
  }

  /** The last thing that went wrong. */
  public String trouble() {
    return trouble;
  }

  public void newest(Consumer<Long> done) {
    ask(scope, auditors.newest(copy), done, failure -> scope.schedule(RETRY, () -> newest(done)));
  }

  /** Waits until the copy shows some heartbeat above a position, and gives the position of each. */
  public void heartbeats(
      long after, Predicate<Heartbeat> wanted, Consumer<Map<Heartbeat, Long>> done) {
    heartbeats(after, null, 1, wanted, newest -> Map.of(), done);
  }

  /**
   * The same; {@code standIn} may end the wait when the copy shows none up to its newest position.
   *
   * @param anchor the heartbeat that was found at {@code after}, if one was
   * @param behind about how many heartbeats have followed that one
   */
  void heartbeats(
      long after,
      @Nullable Heartbeat anchor,
      long behind,
      Predicate<Heartbeat> wanted,
      LongFunction<Map<Heartbeat, Long>> standIn,
      Consumer<Map<Heartbeat, Long>> done) {
    Runnable again = () -> heartbeats(after, anchor, behind, wanted, standIn, done);
    ask(
        scope,
        auditors
            .newest(copy)
            .thenCompose(
                newest -> {
                  limitSpan(newest - after, behind / HEARTBEATS_IN_A_PART);
                  return firstShown(after, newest, anchor, wanted)
                      .thenApply(all -> Map.entry(newest, all));
                }),
        answer -> {
          Map<Heartbeat, Long> shown =
              answer.getValue().isEmpty() ? standIn.apply(answer.getKey()) : answer.getValue();
          if (shown.isEmpty()) {
            // A read that is stuck says more, and holds the checks up first.
            trouble = openReads > 0 ? trouble : "it has not shown the next heartbeat";
            answers--;
            scope.schedule(LOOK_AGAIN, again);
          } else {
            done.accept(shown);
          }
        },
        failure -> scope.schedule(RETRY, again));
  }

  /**
   * The heartbeats in the first part of a backlog that has any. A copy that keeps restarting may
   * never serve all of it, so the part shrinks as requests fail, and grows as they are answered.
   */
  private CompletableFuture<Map<Heartbeat, Long>> firstShown(
      long after, long newest, @Nullable Heartbeat anchor, Predicate<Heartbeat> wanted) {
    long through = newest - after > span ? after + span : newest;
    return shown(beats(after, through), anchor, wanted)
        .whenComplete((shown, failure) -> adaptSpan(through - after, failure))
        .thenCompose(
            shown ->
                shown.isEmpty() && through < newest
                    ? firstShown(after, newest, anchor, wanted)
                    : completedFuture(shown));
  }

  private void limitSpan(long backlog, long parts) {
    if (parts > 1) {
      span = Math.min(span, Math.max(LEAST_SPAN, backlog / parts));
    }
  }

  private void adaptSpan(long asked, @Nullable Throwable failure) {
    if (failure == null) {
      span = span > Long.MAX_VALUE / 2 ? Long.MAX_VALUE : 2 * span;
    } else if (StoreException.of(failure).kind() == StoreException.Kind.UNAVAILABLE) {
      span = Math.max(LEAST_SPAN, asked / 2);
    }
  }

  /** Gives a gap for a snapshot that is gone, and of a history whatever is left. */
  public void read(Piece whole, Consumer<TalliedRead> done) {
    time(whole, (reading, nanos) -> done.accept(reading));
  }

  /** The same, with the nanoseconds of its {@link ServedTime}. */
  public void time(Piece whole, ObjLongConsumer<TalliedRead> done) {
    scan(whole, false, part -> {}, done);
  }

  /**
   * The same, which also hands on each part as it is tallied, whatever becomes of the rest.
   *
   * @param overlaps whether it is a snapshot that must not wait for the last one's turns to end
   */
  void scan(
      Piece whole,
      boolean overlaps,
      Consumer<TalliedRead> parts,
      ObjLongConsumer<TalliedRead> done) {
    openReads++;
    new Reading(whole, overlaps, null, parts, done).start();
  }

  /**
   * The same, slice by slice.
   *
   * @param startsOver is run if the first slices stall, and it is read whole after all
   */
  void scan(
      Piece whole,
      boolean overlaps,
      SlicedScan slices,
      Runnable startsOver,
      Consumer<TalliedRead> parts,
      ObjLongConsumer<TalliedRead> done) {
    openReads++;
    Reading sliced = new Reading(whole, overlaps, slices, parts, done);
    sliced.start();
    sliced.attempt.schedule(
        slices.patience(),
        () -> {
          if (sliced.tallied == 0) {
            slices.stalled();
            startsOver.run();
            // Its calls still take up their turns.
            sliced.startOver(true);
          }
        });
  }

  /** One try at some work. Parts that were read around different holes would not add up. */
  private final class Reading {
    private final ClosableLoop attempt = new ClosableLoop(scope);
    private final Piece whole;
    private final boolean overlaps;
    private final @Nullable SlicedScan slices;
    private final Consumer<TalliedRead> parts;
    private final ObjLongConsumer<TalliedRead> done;
    private final ServedTime served = new ServedTime();
    private final List<Hole> missing;
    private final List<Piece> pieces;
    private final Queue<PieceSet> unread;
    private final List<TalliedRead> calls = new ArrayList<>();
    private PieceTally total = PieceTally.ZERO;
    private int tallied;

    Reading(
        Piece whole,
        boolean overlaps,
        @Nullable SlicedScan slices,
        Consumer<TalliedRead> parts,
        ObjLongConsumer<TalliedRead> done) {
      this.slices = slices;
      this.overlaps = overlaps;
      this.whole = whole;
      this.parts = parts;
      this.done = done;
      missing = holes.in(whole);
      if (slices != null) {
        pieces = slices.slices();
        unread = new ArrayDeque<>(slices.calls());
        return;
      }
      pieces =
          holes.served(whole).stream()
              .flatMap(part -> auditors.layout().split(part).stream())
              .toList();
      unread = new ArrayDeque<>(ScanOrder.ofWhole(auditors, whole, pieces));
    }

    void start() {
      attempt.execute(this::finishIfRead);
      int share = whole.snapshot() ? auditors.callsAtOnce(whole, snapshotPieces) : pieces.size();
      for (int i = 0; i < (slices == null ? share : slices.callsAtOnce()); i++) {
        readNext();
      }
    }

    private void watchForAStall(SlicedScan slices) {
      int before = tallied;
      attempt.schedule(
          slices.patience(),
          () -> {
            if (tallied == before) {
              slices.stalled();
            }
          });
    }

    void startOver(boolean outOfTurn) {
      attempt.close();
      new Reading(whole, outOfTurn, null, parts, done).start();
    }

    private void readNext() {
      PieceSet set = unread.poll();
      if (set != null) {
        tally(set, completedFuture(null));
      }
    }

    private void tally(PieceSet set, CompletableFuture<Void> ready) {
      boolean single = set.pieces().size() == 1;
      long askedAt = scope.nanoTime();
      ask(
          attempt,
          ready.thenCompose(yes -> single ? searchingIfGone(set.first(), call(set)) : call(set)),
          tally -> {
            TalliedRead call = new TalliedRead(set.pieces(), tally);
            served.answered(askedAt, scope.nanoTime());
            calls.add(call);
            total = total.plus(tally);
            tallied += set.pieces().size();
            scanned += whole.snapshot() ? set.pieces().size() : 0;
            readNext();
            if (slices != null) {
              slices.check().take(call);
              watchForAStall(slices);
            }
            parts.accept(call);
            finishIfRead();
          },
          failure -> {
            if (!holes.in(whole).equals(missing)) {
              startOver(overlaps);
            } else if (whole.snapshot() && isCollected(failure)) {
              finish(TalliedRead.GAP);
            } else if (!single && isCollected(failure)) {
              // A hole is measured where it lies, and the refusal does not say which piece has it.
              set.apart().forEach(one -> tally(one, requireSameNumbers()));
            } else {
              attempt.schedule(RETRY, () -> tally(set, requireSameNumbers()));
            }
          });
    }

    private CompletableFuture<PieceTally> call(PieceSet set) {
      return overlaps ? auditors.tallyNow(set) : auditors.tally(set);
    }

    /** A position may mean another commit in a new history, until the anchor is found there. */
    private CompletableFuture<Void> requireSameNumbers() {
      return auditors.layout().isNumbered(copy)
          ? completedFuture(null)
          : holes
              .state()
              .thenAccept(
                  state -> {
                    if (!state.history().equals(history) || !holes.in(whole).equals(missing)) {
                      throw Holes.unavailable("its history was replaced");
                    }
                  });
    }

    private void finishIfRead() {
      if (tallied == pieces.size()) {
        finish(new TalliedRead(pieces, total, missing, calls));
      }
    }

    private void finish(TalliedRead reading) {
      attempt.close();
      done.accept(reading, served.nanos());
      openReads--;
    }
  }

  private CompletableFuture<Map<Heartbeat, Long>> shown(
      Piece beats, @Nullable Heartbeat anchor, Predicate<Heartbeat> wanted) {
    if (beats.through() <= beats.after()) {
      return completedFuture(Map.of());
    }
    return changesIn(beats)
        .thenCompose(
            changes -> {
              Map<Heartbeat, Long> shown = positions(changes);
              shown.keySet().removeIf(wanted.negate());
              return shown.isEmpty()
                  ? completedFuture(shown)
                  : wasOfKnownHistory(beats, anchor)
                      .thenCompose(
                          was -> {
                            if (!was) {
                              return shown(beats, anchor, wanted);
                            }
                            noteUnanswered(changes, shown.keySet());
                            return completedFuture(shown);
                          });
            });
  }

  private void noteUnanswered(Changes changes, Set<Heartbeat> acknowledged) {
    Unanswered passed =
        Unanswered.in(changes, acknowledged::contains, keeper.facts().part(Chain.NONE));
    if (!passed.heartbeats().isEmpty() && auditors.layout().members().contains(copy)) {
      keeper.learn(Facts.of(passed));
    }
  }

  /** A read that another member may have lent needs no token of a source that is away. */
  private CompletableFuture<Boolean> wasOfKnownHistory(Piece read, @Nullable Heartbeat anchor) {
    CompletableFuture<Boolean> known = keptItsToken(read, anchor);
    return auditors.layout().hasOtherLenders(copy)
        ? auditors.patience().within(scope, TOKEN_LIMIT, known).thenApply(was -> was.orElse(true))
        : known;
  }

  /** A read belongs to a history only if the copy gave that token both before and after it. */
  private CompletableFuture<Boolean> keptItsToken(Piece read, @Nullable Heartbeat anchor) {
    return holes
        .state()
        .thenCompose(
            state ->
                anchored(state, read.after(), anchor)
                    .thenApply(
                        checked -> {
                          boolean known = state.history().equals(history);
                          history = state.history();
                          if (known && holes.in(read).isEmpty()) {
                            holes.sawServed(state, read.after());
                          }
                          return known;
                        }));
  }

  /**
   * A new history, or a separate log after a crash, may use an old position for another commit. No
   * position that was found before is then of any use.
   */
  private CompletableFuture<Void> anchored(
      CopyState state, long after, @Nullable Heartbeat anchor) {
    Piece last = beats(after - 1, after);
    boolean mayHaveMoved =
        !state.history().equals(history) || auditors.layout().hasSeparateLog(copy);
    if (anchor == null
        || !mayHaveMoved
        || auditors.layout().isNumbered(copy)
        || after < state.historyStart()
        || !holes.in(last).isEmpty()) {
      return completedFuture(null);
    }
    if (after == state.historyStart()) {
      // The pin has let the anchor go, so nothing shows that a new history has it there.
      if (holes.isNew(state)) {
        holes.renumbered(state, after + 1);
      }
      return completedFuture(null);
    }
    return changesIn(last)
        .thenApply(CopyReader::positions)
        .thenAccept(
            shown -> {
              if (!Objects.equals(shown.get(anchor), after)) {
                holes.renumbered(state, after + 1);
              }
            });
  }

  private CompletableFuture<Changes> changesIn(Piece wanted) {
    return Futures.all(
            holes.served(wanted).stream()
                .map(part -> searchingIfGone(part, auditors.read(part)))
                .toList())
        .thenApply(captures -> Capture.join(captures).changesIn(KeyRange.ALL));
  }

  private static Map<Heartbeat, Long> positions(Changes changes) {
    Map<Heartbeat, Long> shown = new HashMap<>();
    for (int i = 0; i < changes.size(); i++) {
      shown.putIfAbsent(Heartbeat.read(changes.after(), i), changes.versions().get(i));
    }
    return shown;
  }

  private Piece beats(long after, long through) {
    return Piece.history(copy, KeyRange.single(Heartbeat.KEY), after, through);
  }

  /** Fails as the read does. If some history is gone, the hole is known by then. */
  private <T> CompletableFuture<T> searchingIfGone(Piece piece, CompletableFuture<T> read) {
    return read.exceptionallyCompose(
        failure ->
            isCollected(failure) && !piece.snapshot() && holes.in(piece).isEmpty()
                ? holes
                    .search(piece, String.valueOf(StoreException.of(failure).getMessage()))
                    .thenCompose(found -> CompletableFuture.failedFuture(failure))
                : CompletableFuture.failedFuture(failure));
  }

  private <T> void ask(
      Loop loop, CompletableFuture<T> answer, Consumer<T> answered, Consumer<Throwable> failed) {
    loop.when(
        answer,
        (value, failure) -> {
          if (failure == null) {
            answers++;
            answered.accept(value);
          } else {
            trouble = String.valueOf(StoreException.of(failure).getMessage());
            failed.accept(failure);
          }
        });
  }

  static boolean isCollected(Throwable failure) {
    return StoreException.of(failure).kind() == StoreException.Kind.COLLECTED;
  }
}
