package io.ledgerwatch.harness.sim.store;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.CheckQuery;
import io.ledgerwatch.api.CheckRows;
import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.CopyKind;
import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.LatestRows;
import io.ledgerwatch.api.OwnTotal;
import io.ledgerwatch.api.Pins;
import io.ledgerwatch.api.Promise;
import io.ledgerwatch.api.RowHistory;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Snapshots;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.TableDigests;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.judge.Text;
import io.ledgerwatch.harness.sim.engine.SimNode;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** One node's calls to a {@link Cluster}, which travel the simulated network. */
final class Connection implements Store, Pins {
  private final Cluster cluster;
  private final SimNode node;

  Connection(Cluster cluster, SimNode node) {
    this.cluster = cluster;
    this.node = node;
  }

  @Override
  public List<String> copies() {
    return Cluster.COPIES;
  }

  @Override
  public Set<Promise> promises() {
    return has(Mode.OWN_POSITIONS) ? Set.of() : Store.super.promises();
  }

  @Override
  public CopyKind kind(String copy) {
    if (cluster.borrows(copy)) {
      return new CopyKind(CopyKind.History.NONE, false, !has(Mode.ROW_BY_ROW), true, true);
    }
    CopyKind.History history = has(Mode.NO_HISTORY) ? CopyKind.History.NONE : CopyKind.History.OWN;
    return new CopyKind(history, !has(Mode.NO_OLD_READS), true, cluster.isDownstream(copy));
  }

  @Override
  public List<KeyRange> partitions() {
    long middle = cluster.bank.accounts() / 2;
    return has(Mode.SHARDS)
        ? List.of(new KeyRange(0, middle), new KeyRange(middle, KeyRange.ALL.to()))
        : List.of(KeyRange.ALL);
  }

  @Override
  public CompletableFuture<LatestRows> readLatest(long[] keys) {
    require(
        !cluster.bank.terms().custom()
            || LongStream.of(keys).noneMatch(Text::isSlot)
            || LongStream.of(keys).noneMatch(Text::isAccount),
        "the balances of a payment");
    return call(() -> cluster.readLatest(keys));
  }

  @Override
  public CompletableFuture<Commits> commit(Transactions batch) {
    cluster.witness().sent(batch);
    return node.askStore(() -> cluster.commit(batch))
        .thenApply(
            reply -> {
              reply.commits().forEach(commit -> commit.heardBy = node.self());
              return reply.answers();
            })
        .exceptionally(failure -> new Commits(batch.size()));
  }

  @Override
  public CompletableFuture<Void> fill(KeyRange range, byte[] value) {
    return call(
        () -> {
          cluster.fill(range, value);
          return null;
        });
  }

  @Override
  public CompletableFuture<Long> newest(String copy) {
    return call(() -> held(copy, Long.MAX_VALUE, 0).newest());
  }

  @Override
  public CompletableFuture<CopyState> state(String copy) {
    return call(() -> cluster.telling.apply(held(copy, Long.MAX_VALUE, 0).state()));
  }

  @Override
  public CompletableFuture<Rows> read(String copy, long version, long[] keys) {
    require(kind(copy).oldReads(), "reads at a position");
    return call(() -> held(copy, version, version).read(version, keys));
  }

  @Override
  public CompletableFuture<Void> scan(
      String copy, long version, KeyRange range, Consumer<Rows> pages) {
    require(kind(copy).oldReads(), "reads at a position");
    return call(() -> scan(held(copy, version, version), version, range)).thenAccept(pages);
  }

  @Override
  public Optional<RowHistory> history() {
    RowHistory history =
        (copy, range, after, through, pages) ->
            call(() -> changes(held(copy, after, through), range, after, through))
                .thenAccept(pages);
    return has(Mode.NO_HISTORY) ? Optional.empty() : Optional.of(history);
  }

  @Override
  public Optional<Snapshots> snapshots() {
    Snapshots snapshots = copy -> call(() -> new Open(held(copy, Long.MAX_VALUE, 0)));
    return has(Mode.NO_OLD_READS) || has(Mode.BORROWED) || cluster.bank.terms().custom()
        ? Optional.of(snapshots)
        : Optional.empty();
  }

  @Override
  public List<OwnTotal> ownTotals() {
    return copies().stream()
        .filter(copy -> cluster.summing != null)
        .map(
            copy ->
                new OwnTotal(
                    copy,
                    unwanted ->
                        call(
                            () -> cluster.summing.apply(copy, sum(held(copy, Long.MAX_VALUE, 0))))))
        .toList();
  }

  private static OwnTotal.Answer sum(SimCopy copy) {
    long at = copy.newest();
    long[] keys = copy.keys(at, KeyRange.table(Keys.ACCOUNTS));
    long sum = Arrays.stream(keys).map(key -> Teller.signed(copy.value(key, at))).sum();
    return new OwnTotal.Answer(
        "sum", at, keys.length, BigDecimal.valueOf(sum).setScale(2), copy.value(Heartbeat.KEY, at));
  }

  @Override
  public Optional<Pins> pins() {
    return Optional.of(this);
  }

  @Override
  public CompletableFuture<Double> pin(String name, long version, Duration lease) {
    throw new AssertionError("a pin must give each copy's position");
  }

  /** Collects at once all that the pin lets go. */
  @Override
  public CompletableFuture<Double> pin(String name, Map<String, Long> positions, Duration lease) {
    return call(
        () -> {
          positions.forEach((copy, position) -> cluster.copy(copy).collectBelow(position));
          return 0.0;
        });
  }

  @Override
  public CompletableFuture<Void> unpin(String name) {
    return call(() -> null);
  }

  @Override
  public void close() {}

  private Rows scan(SimCopy copy, long position, KeyRange range) {
    long[] keys = copy.keys(position, range);
    int dropped = dropped(Bug.ROW_DROPPED_FROM_A_SCAN, copy, range, keys);
    return copy.read(
        position,
        IntStream.range(0, keys.length)
            .filter(i -> i != dropped)
            .mapToLong(i -> keys[i])
            .toArray());
  }

  private Changes changes(SimCopy copy, KeyRange range, long after, long through) {
    require(!cluster.borrows(copy.name()), "that copy's history");
    Changes all = copy.changes(range, after, through);
    int dropped = dropped(Bug.ROW_DROPPED_FROM_HISTORY, copy, range, all.keys().toArray());
    Changes page = new Changes(all.size());
    IntStream.range(0, all.size()).filter(i -> i != dropped).forEach(i -> page.add(all, i));
    return page;
  }

  /** The row that an armed bug leaves out of an answer for a whole partition or table, or -1. */
  private int dropped(Bug bug, SimCopy copy, KeyRange range, long[] keys) {
    int row = keys.length == 0 ? -1 : cluster.world.random().nextInt(keys.length);
    boolean drops =
        row >= 0
            && range.to() - range.from() >= cluster.bank.accounts() / 2
            && Text.isAccount(keys[0])
            && Keys.table(keys[row]) != Keys.MARKERS
            && cluster.plants.stream().anyMatch(plant -> plant.strikesRead(bug, copy.name()));
    return drops ? row : -1;
  }

  private SimCopy held(String name, long oldest, long latest) {
    SimCopy copy = cluster.copy(name);
    copy.requireHeld(oldest, latest);
    return copy;
  }

  private boolean has(Mode mode) {
    return cluster.modes.contains(mode);
  }

  private void require(boolean offered, String what) {
    if (!offered) {
      cluster.world.fail(new AssertionError("the store does not offer " + what));
    }
  }

  private <T> CompletableFuture<T> call(Supplier<T> work) {
    return node.askStore(() -> CompletableFuture.completedFuture(work.get()));
  }

  /** A snapshot, which dies when its copy goes down. */
  @Override
  public boolean hasLedgerTables() {
    return cluster.teller.showsTables && snapshots().isPresent();
  }

  private final class Open implements Snapshots.Snapshot {
    private final SimCopy copy;
    private final long position;
    private final int life;
    private final long version;
    private final CompletableFuture<Void> queried = new CompletableFuture<>();

    Open(SimCopy copy) {
      this.copy = copy;
      position = copy.newest();
      life = copy.life();
      version = copy.version();
    }

    @Override
    public boolean isPrefix() {
      return !copy.name().equals("primary");
    }

    @Override
    public CompletableFuture<Rows> read(long[] keys) {
      return call(() -> alive().read(position, keys));
    }

    @Override
    public CompletableFuture<Void> scan(KeyRange range, Consumer<Rows> pages) {
      return call(() -> Connection.this.scan(alive(), position, range)).thenAccept(pages);
    }

    @Override
    public CompletableFuture<CheckRows> check(CheckQuery query) {
      node.schedule(Duration.ofNanos(cluster.teller.queryNanos), () -> queried.complete(null));
      return queried.thenCompose(done -> call(() -> cluster.teller.query(alive().name(), version)));
    }

    @Override
    public CompletableFuture<TableDigests> digestTables() {
      return call(() -> cluster.teller.digests(alive().name(), version));
    }

    @Override
    public void cancel() {
      queried.completeExceptionally(
          new StoreException(StoreException.Kind.UNAVAILABLE, "cancelled"));
    }

    @Override
    public void close() {}

    private SimCopy alive() {
      if (copy.life() != life) {
        throw new StoreException(StoreException.Kind.UNAVAILABLE, "the snapshot is closed");
      }
      return copy;
    }
  }
}
