package io.ledgerwatch.cli.node;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.api.ForwardingSnapshot;
import io.ledgerwatch.api.ForwardingStore;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Snapshots;
import io.ledgerwatch.api.Snapshots.Snapshot;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.harness.reads.Refills;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/**
 * Gives no snapshot of a member or an atomic follower that has yet to reach this run's open bank,
 * as one that replays its log from last night's backup. It is only behind, but it passes through
 * earlier runs, empty tables and a part of the accounts. The heartbeat in each snapshot says where
 * it is.
 *
 * <p>Nothing is withheld if the store itself is back there, as it has then lost commits. Nor is any
 * answer of a copy that has had the bank since it last started, or that {@link Refills} knows to
 * have kept it: that is a wrong read.
 */
final class AfterTheOpening extends ForwardingStore {
  private static final long[] HEARTBEAT = {Heartbeat.KEY};

  /**
   * A life in which a copy was as far as the store's opening.
   *
   * @param open whether it had this run's open bank. One that lags at the opening may yet come by
   *     an earlier run
   * @param at when that snapshot was asked for
   */
  private record Arrival(String life, boolean open, long at) {
    static final Arrival NONE = new Arrival("", false, 0);
  }

  private final Store store;
  private final LongSupplier nanoTime;

  /** The last state that each copy gave, unless it has since failed to open a snapshot. */
  private final Map<String, CopyState> states = new ConcurrentHashMap<>();

  private final Map<String, Arrival> arrivals = new ConcurrentHashMap<>();
  private final Map<String, Refills> refills = new ConcurrentHashMap<>();

  private volatile Heartbeat ofTheStore = Heartbeat.NONE;

  AfterTheOpening(Store store, LongSupplier nanoTime) {
    super(store);
    this.nanoTime = nanoTime;
    this.store = store;
  }

  @Override
  public CompletableFuture<Long> newest(String copy, List<KeyRange> partitions) {
    return store.newest(copy, partitions);
  }

  @Override
  public CompletableFuture<CopyState> state(String copy) {
    return store
        .state(copy)
        .thenApply(
            state -> {
              states.put(copy, state);
              return state;
            });
  }

  @Override
  public Optional<Snapshots> snapshots() {
    return store.snapshots().map(all -> copy -> isGuarded(copy) ? open(all, copy) : all.open(copy));
  }

  /** Any other follower's heartbeat says nothing of its other rows. */
  private boolean isGuarded(String copy) {
    return kind(copy).atomic() || !kind(copy).downstream();
  }

  private CompletableFuture<Snapshot> open(Snapshots all, String copy) {
    long askedAt = nanoTime.getAsLong();
    return lastState(copy)
        .thenCompose(
            before ->
                arrival(copy, before)
                    .thenCompose(
                        known ->
                            all.open(copy)
                                .<Snapshot>thenApply(
                                    its -> new Guarded(its, copy, before, known, askedAt))))
        .whenComplete(
            (snapshot, failure) -> {
              if (failure != null) {
                states.remove(copy);
              }
            });
  }

  private CompletableFuture<CopyState> lastState(String copy) {
    CopyState last = states.get(copy);
    return last == null
        ? state(copy).exceptionally(silent -> CopyState.UNKNOWN)
        : completedFuture(last);
  }

  /** What is known before a snapshot is taken. */
  private CompletableFuture<Arrival> arrival(String copy, CopyState last) {
    Arrival known = arrivals.getOrDefault(copy, Arrival.NONE);
    return last.life().isEmpty() || last.life().equals(known.life)
        ? completedFuture(known)
        : refills(copy)
            .ruledOut()
            .thenApply(
                now -> now.map(its -> new Arrival(its.life(), true, known.at)).orElse(known));
  }

  private Refills refills(String copy) {
    return refills.computeIfAbsent(copy, first -> new Refills(this, copy));
  }

  private boolean hasTheOpenBank(Heartbeat shown) {
    Heartbeat known = ofTheStore;
    return shown.floor() > 0 && known.floor() > 0 && !shown.isOfAnotherRunThan(known);
  }

  private CompletableFuture<Boolean> isTooEarly(String copy, Arrival known, Heartbeat shown) {
    if (hasTheOpenBank(shown)) {
      return completedFuture(false);
    }
    return latest()
        .thenCompose(
            latest -> {
              boolean ofAnotherRun = shown.isOfAnotherRunThan(latest);
              return ofAnotherRun || (shown.floor() == 0 && latest.floor() > 0)
                  ? state(copy).thenApply(now -> mayBeBack(now, known, ofAnotherRun))
                  : completedFuture(false);
            });
  }

  /** With no token of its life, readers judge an empty answer by the silence before it. */
  private boolean mayBeBack(CopyState now, Arrival known, boolean atAnotherRun) {
    boolean hasALife = !now.life().isEmpty();
    boolean livedOn =
        hasALife
            ? now.life().equals(known.life)
            : nanoTime.getAsLong() - known.at < Refills.UNBROKEN_NANOS;
    return atAnotherRun ? !livedOn || !known.open || now.mayGoBack() : !livedOn && hasALife;
  }

  /** Copies can be read while the store takes no writes, so what it said last must do then. */
  private CompletableFuture<Heartbeat> latest() {
    return store
        .readLatest(HEARTBEAT)
        .handle(
            (row, failure) -> {
              if (failure == null) {
                ofTheStore = Heartbeat.read(row.values(), 0);
              }
              return ofTheStore;
            });
  }

  /** Nearly every snapshot is first asked for its heartbeat, so this seldom costs a read. */
  private final class Guarded extends ForwardingSnapshot {
    private final String copy;
    private final CopyState before;
    private final Arrival known;
    private final long askedAt;
    private volatile boolean given;

    Guarded(Snapshot snapshot, String copy, CopyState before, Arrival known, long askedAt) {
      super(snapshot);
      this.copy = copy;
      this.before = before;
      this.known = known;
      this.askedAt = askedAt;
    }

    @Override
    public CompletableFuture<Rows> read(long[] keys) {
      return given
          ? super.read(keys)
          : super.read(keys)
              .thenCompose(
                  rows -> heartbeat(rows).thenCompose(this::admit).thenApply(done -> rows));
    }

    @Override
    public CompletableFuture<Void> scan(KeyRange range, Consumer<Rows> pages) {
      return given
          ? super.scan(range, pages)
          : read(HEARTBEAT).thenCompose(row -> super.scan(range, pages));
    }

    private CompletableFuture<Heartbeat> heartbeat(Rows rows) {
      return heartbeatIn(rows)
          .map(CompletableFuture::completedFuture)
          .orElseGet(
              () ->
                  super.read(HEARTBEAT).thenApply(row -> heartbeatIn(row).orElse(Heartbeat.NONE)));
    }

    private static Optional<Heartbeat> heartbeatIn(Rows rows) {
      return IntStream.range(0, rows.size())
          .filter(i -> rows.keys().get(i) == Heartbeat.KEY)
          .mapToObj(i -> Heartbeat.read(rows.values(), i))
          .findFirst();
    }

    private CompletableFuture<Void> admit(Heartbeat shown) {
      return isTooEarly(copy, known, shown)
          .thenAccept(
              early -> {
                if (early) {
                  throw new StoreException(
                      StoreException.Kind.UNAVAILABLE,
                      copy + " has not reached this run's rows yet");
                }
                given = true;
                boolean open = hasTheOpenBank(shown);
                if (open || !before.life().equals(known.life)) {
                  arrivals.put(copy, new Arrival(before.life(), open, askedAt));
                }
                if (open) {
                  refills(copy).hadTheBank(before);
                }
              });
    }
  }
}
