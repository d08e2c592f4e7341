package io.ledgerwatch.cli.node;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.api.ForwardingSnapshot;
import io.ledgerwatch.api.ForwardingStore;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.OwnTotal;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Snapshots;
import io.ledgerwatch.api.Snapshots.Snapshot;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.audit.Heartbeat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Gives no snapshot and no total of a copy that has yet to reach this run's open bank, as one that
 * replays its log from last night's backup. It is only behind, but it passes through earlier runs,
 * empty tables and a part of the accounts. The heartbeat in each snapshot says where it is.
 *
 * <p>Nothing is withheld if the store itself is back there, as it has then lost commits. Nor is an
 * empty answer of a copy that has had the bank since it last started: that is a wrong read.
 */
final class AfterTheOpening extends ForwardingStore {
  private static final long[] HEARTBEAT = {Heartbeat.KEY};

  private final Store store;

  /** The last {@link CopyState#life} that each copy gave. */
  private final Map<String, String> lives = new ConcurrentHashMap<>();

  /** For each copy, the last life in which it was as far as the store's opening. */
  private final Map<String, String> arrivedIn = new ConcurrentHashMap<>();

  private volatile Heartbeat ofTheStore = Heartbeat.NONE;

  AfterTheOpening(Store store) {
    super(store);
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
              lives.put(copy, state.life());
              return state;
            });
  }

  @Override
  public Optional<Snapshots> snapshots() {
    return store.snapshots().map(all -> copy -> open(all, copy));
  }

  @Override
  public List<OwnTotal> ownTotals() {
    return store.ownTotals().stream().map(this::guarded).toList();
  }

  private CompletableFuture<Snapshot> open(Snapshots all, String copy) {
    return lastLife(copy)
        .thenCompose(
            life -> all.open(copy).thenApply(snapshot -> new Guarded(snapshot, copy, life)));
  }

  private OwnTotal guarded(OwnTotal total) {
    String copy = total.copy();
    return copy == null || snapshots().isEmpty()
        ? total
        : new OwnTotal(
            copy,
            unwanted ->
                lastLife(copy)
                    .thenCompose(life -> ask(copy, life, () -> total.query().ask(unwanted))));
  }

  /** Not every total comes with its heartbeat, so in doubt a snapshot decides. */
  private CompletableFuture<OwnTotal.Answer> ask(
      String copy, String life, Supplier<CompletableFuture<OwnTotal.Answer>> total) {
    return total
        .get()
        .thenCompose(
            answer ->
                require(
                        copy,
                        life,
                        Heartbeat.parse(Objects.requireNonNullElse(answer.marker(), "")))
                    .thenApply(arrived -> answer)
                    .exceptionallyCompose(
                        doubt -> requireASnapshot(copy).thenCompose(given -> total.get())));
  }

  private CompletableFuture<Rows> requireASnapshot(String copy) {
    return snapshots()
        .orElseThrow()
        .open(copy)
        .thenCompose(
            snapshot -> snapshot.read(HEARTBEAT).whenComplete((row, failure) -> snapshot.close()));
  }

  private CompletableFuture<String> lastLife(String copy) {
    String life = lives.get(copy);
    return life == null
        ? state(copy).thenApply(CopyState::life).exceptionally(silent -> "")
        : completedFuture(life);
  }

  /**
   * Fails if an answer with this heartbeat, asked for in that life or a later one, is too early.
   */
  private CompletableFuture<Void> require(String copy, String life, Heartbeat shown) {
    return isTooEarly(copy, shown)
        .thenAccept(
            early -> {
              if (early) {
                throw new StoreException(
                    StoreException.Kind.UNAVAILABLE, copy + " has not reached this run's rows yet");
              }
              arrivedIn.put(copy, life);
            });
  }

  private CompletableFuture<Boolean> isTooEarly(String copy, Heartbeat shown) {
    Heartbeat known = ofTheStore;
    if (shown.floor() > 0 && known.floor() > 0 && !shown.isOfAnotherRunThan(known)) {
      return completedFuture(false);
    }
    return latest()
        .thenCompose(
            latest ->
                shown.isOfAnotherRunThan(latest) || shown.floor() > 0 || latest.floor() == 0
                    ? completedFuture(shown.isOfAnotherRunThan(latest))
                    : state(copy)
                        .thenApply(
                            now ->
                                !now.life().isEmpty() && !now.life().equals(arrivedIn.get(copy))));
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
    private final String life;
    private volatile boolean given;

    Guarded(Snapshot snapshot, String copy, String life) {
      super(snapshot);
      this.copy = copy;
      this.life = life;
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
      return require(copy, life, shown).thenRun(() -> given = true);
    }
  }
}
