package io.ledgerwatch.cli.node;

import io.ledgerwatch.api.AbandonedLogs;
import io.ledgerwatch.api.BankStatement;
import io.ledgerwatch.api.ChangeStream;
import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.CheckQuery;
import io.ledgerwatch.api.CheckRows;
import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.api.Drops;
import io.ledgerwatch.api.ForwardingSnapshot;
import io.ledgerwatch.api.ForwardingStore;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.LatestRows;
import io.ledgerwatch.api.Mishaps;
import io.ledgerwatch.api.OwnTotal;
import io.ledgerwatch.api.Pins;
import io.ledgerwatch.api.RowHistory;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.ShardLogs;
import io.ledgerwatch.api.Snapshots;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.TableDigests;
import io.ledgerwatch.api.Transactions;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * A real store as a node sees it that is in a partition, or has no {@link Lease}. An adapter's
 * sockets are out of the gate's reach, so requests and replies are dropped here, and the caller
 * learns of it as it would: by a timeout.
 */
final class CutOffStore extends ForwardingStore {
  private static final Executor AFTER_TIMEOUT =
      CompletableFuture.delayedExecutor(2, TimeUnit.SECONDS, Runnable::run);

  private final Supplier<CompletableFuture<Boolean>> reachable;

  /** Requests and replies wait until it is known whether they may pass. */
  CutOffStore(Store inner, Supplier<CompletableFuture<Boolean>> reachable) {
    super(inner);
    this.reachable = reachable;
  }

  static CutOffStore whenever(Store inner, BooleanSupplier cutOff) {
    return new CutOffStore(inner, () -> CompletableFuture.completedFuture(!cutOff.getAsBoolean()));
  }

  @Override
  public CompletableFuture<LatestRows> readLatest(long[] keys) {
    return call(() -> super.readLatest(keys));
  }

  @Override
  public CompletableFuture<Commits> commit(Transactions batch) {
    return call(() -> super.commit(batch)).exceptionally(silence -> new Commits(batch.size()));
  }

  @Override
  public CompletableFuture<Void> fill(KeyRange range, byte[] value) {
    return call(() -> super.fill(range, value));
  }

  @Override
  public CompletableFuture<Long> newest(String copy) {
    return call(() -> super.newest(copy));
  }

  @Override
  public CompletableFuture<CopyState> state(String copy) {
    return call(() -> super.state(copy));
  }

  @Override
  public CompletableFuture<Mishaps> mishaps(String copy, long after) {
    return call(() -> super.mishaps(copy, after));
  }

  @Override
  public Optional<Drops> drops(String copy) {
    return super.drops(copy).map(CutOffDrops::new);
  }

  @Override
  public CompletableFuture<Rows> read(String copy, long version, long[] keys) {
    return call(() -> super.read(copy, version, keys));
  }

  @Override
  public CompletableFuture<Void> scan(
      String copy, long version, KeyRange range, Consumer<Rows> pages) {
    return call(() -> super.scan(copy, version, range, pages));
  }

  @Override
  public Optional<RowHistory> history() {
    return super.history()
        .map(
            inner ->
                (copy, range, after, through, pages) ->
                    call(() -> inner.changes(copy, range, after, through, pages)));
  }

  @Override
  public Optional<AbandonedLogs> abandonedLogs() {
    return super.abandonedLogs()
        .map(inner -> (range, after, pages) -> call(() -> inner.changes(range, after, pages)));
  }

  @Override
  public Optional<ShardLogs> shards() {
    return super.shards().map(CutOffShards::new);
  }

  @Override
  public List<OwnTotal> ownTotals() {
    return super.ownTotals().stream()
        .map(one -> new OwnTotal(one.copy(), unwanted -> call(() -> one.query().ask(unwanted))))
        .toList();
  }

  @Override
  public List<BankStatement> statements() {
    return super.statements().stream()
        .map(one -> one.askedBy((each, unwanted) -> call(() -> one.query().ask(each, unwanted))))
        .toList();
  }

  @Override
  public Optional<Pins> pins() {
    return super.pins().map(CutOffPins::new);
  }

  @Override
  public Optional<Snapshots> snapshots() {
    return super.snapshots().map(inner -> copy -> open(inner, copy));
  }

  /** A snapshot whose reply is dropped has nobody else to close it. */
  private CompletableFuture<Snapshots.Snapshot> open(Snapshots inner, String copy) {
    return ifReachable(() -> inner.open(copy))
        .thenCompose(
            snapshot ->
                reachable
                    .get()
                    .thenCompose(
                        yes -> {
                          if (yes) {
                            return CompletableFuture.completedFuture(new CutOffSnapshot(snapshot));
                          }
                          snapshot.close();
                          return silence();
                        }));
  }

  @Override
  public Optional<ChangeStream> changeStream() {
    return super.changeStream().map(inner -> (after, listener) -> follow(inner, after, listener));
  }

  /** The first delivery that is dropped breaks the stream, so the follower never skips one. */
  private CompletableFuture<Void> follow(
      ChangeStream inner, long after, ChangeStream.Listener listener) {
    if (!reachable.get().getNow(false)) {
      return silence();
    }
    CompletableFuture<Void> outer = new CompletableFuture<>();
    AtomicBoolean broken = new AtomicBoolean();
    CompletableFuture<Void> stream =
        inner.follow(
            after,
            (changes, completeThrough) -> {
              if (!broken.get() && reachable.get().getNow(false)) {
                listener.accept(changes, completeThrough);
              } else if (!broken.getAndSet(true)) {
                AFTER_TIMEOUT.execute(() -> outer.completeExceptionally(timeout()));
              }
            });
    stream.thenApply(outer::complete).exceptionally(outer::completeExceptionally);
    outer.whenComplete((done, failure) -> stream.cancel(false));
    return outer;
  }

  private <T> CompletableFuture<T> call(Supplier<CompletableFuture<T>> request) {
    return ifReachable(
        () -> {
          CompletableFuture<T> reply = request.get();
          return reply
              .handle((value, failure) -> ifReachable(() -> reply))
              .thenCompose(Function.identity());
        });
  }

  private <T> CompletableFuture<T> ifReachable(Supplier<CompletableFuture<T>> next) {
    return reachable.get().thenCompose(yes -> yes ? next.get() : silence());
  }

  private static <T> CompletableFuture<T> silence() {
    CompletableFuture<T> never = new CompletableFuture<>();
    AFTER_TIMEOUT.execute(() -> never.completeExceptionally(timeout()));
    return never;
  }

  private static StoreException timeout() {
    return new StoreException(StoreException.Kind.UNAVAILABLE, "the store did not answer in time");
  }

  private final class CutOffDrops implements Drops {
    private final Drops inner;

    CutOffDrops(Drops inner) {
      this.inner = inner;
    }

    @Override
    public CompletableFuture<Long> count() {
      return call(inner::count);
    }

    @Override
    public CompletableFuture<Optional<String>> blindSpot() {
      return call(inner::blindSpot);
    }

    @Override
    public Optional<String> excluded() {
      return inner.excluded();
    }

    @Override
    public CompletableFuture<Optional<String>> doubt() {
      return call(inner::doubt);
    }

    @Override
    public CompletableFuture<Boolean> countsOnlyTheRun() {
      return call(inner::countsOnlyTheRun);
    }
  }

  private final class CutOffShards implements ShardLogs {
    private final ShardLogs inner;

    CutOffShards(ShardLogs inner) {
      this.inner = inner;
    }

    @Override
    public List<String> names() {
      return inner.names();
    }

    @Override
    public CompletableFuture<Long> lastEntry(String copy, int shard, long version) {
      return call(() -> inner.lastEntry(copy, shard, version));
    }

    @Override
    public CompletableFuture<Long> decidedAt(String copy, int shard, long version) {
      return call(() -> inner.decidedAt(copy, shard, version));
    }

    @Override
    public CompletableFuture<Changes> applied(String copy, int shard, long after, long through) {
      return call(() -> inner.applied(copy, shard, after, through));
    }

    @Override
    public CompletableFuture<String> owner(long key, long version) {
      return call(() -> inner.owner(key, version));
    }
  }

  private final class CutOffPins implements Pins {
    private final Pins inner;

    CutOffPins(Pins inner) {
      this.inner = inner;
    }

    @Override
    public CompletableFuture<Double> pin(String name, long version, Duration lease) {
      return call(() -> inner.pin(name, version, lease));
    }

    @Override
    public CompletableFuture<Double> pin(String name, Map<String, Long> positions, Duration lease) {
      return call(() -> inner.pin(name, positions, lease));
    }

    @Override
    public Optional<String> trouble() {
      return inner.trouble();
    }

    @Override
    public CompletableFuture<Void> unpin(String name) {
      return call(() -> inner.unpin(name));
    }
  }

  private final class CutOffSnapshot extends ForwardingSnapshot {
    private final Snapshots.Snapshot inner;

    CutOffSnapshot(Snapshots.Snapshot inner) {
      super(inner);
      this.inner = inner;
    }

    @Override
    public CompletableFuture<Rows> read(long[] keys) {
      return call(() -> inner.read(keys));
    }

    @Override
    public CompletableFuture<List<Snapshots.Mismatch>> comparePaths() {
      return call(inner::comparePaths);
    }

    @Override
    public CompletableFuture<TableDigests> digestTables() {
      return call(inner::digestTables);
    }

    @Override
    public CompletableFuture<CheckRows> check(CheckQuery query) {
      return call(() -> inner.check(query));
    }

    @Override
    public CompletableFuture<Void> scan(KeyRange range, Consumer<Rows> pages) {
      return call(() -> inner.scan(range, pages));
    }
  }
}
