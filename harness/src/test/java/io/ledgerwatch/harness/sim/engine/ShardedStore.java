package io.ledgerwatch.harness.sim.engine;

import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.api.ForwardingStore;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.LatestRows;
import io.ledgerwatch.api.Pins;
import io.ledgerwatch.api.RowHistory;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.Transactions;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/**
 * One node's connection to a store of many shards. Each use costs its machine the calls that the
 * reference store's client would make for it. The store's own machines cost nothing.
 */
public final class ShardedStore extends ForwardingStore {
  private static final int CALL_BYTES = 100;

  private final SimNode node;
  private final Machine machine;
  private final Fleet fleet;
  private final List<KeyRange> partitions;

  public ShardedStore(Store store, SimNode node, Machine machine, Fleet fleet) {
    super(store);
    this.node = node;
    this.machine = machine;
    this.fleet = fleet;
    partitions = fleet.partitions();
  }

  @Override
  public List<KeyRange> partitions() {
    return partitions;
  }

  @Override
  public CompletableFuture<LatestRows> readLatest(long[] keys) {
    return pay("latest", 1, () -> super.readLatest(keys));
  }

  @Override
  public CompletableFuture<Commits> commit(Transactions batch) {
    return pay("commit", 1, () -> super.commit(batch));
  }

  @Override
  public CompletableFuture<Long> newest(String copy) {
    return pay("newest", fleet.shards(), () -> super.newest(copy));
  }

  @Override
  public CompletableFuture<Long> newest(String copy, List<KeyRange> some) {
    long shards =
        some.stream().map(partitions::indexOf).map(i -> i % fleet.shards()).distinct().count();
    return pay("newest", (int) shards, () -> super.newest(copy));
  }

  @Override
  public CompletableFuture<CopyState> state(String copy) {
    return pay("state", fleet.shards() + 1, () -> super.state(copy));
  }

  @Override
  public CompletableFuture<Rows> read(String copy, long version, long[] keys) {
    long touched =
        partitions.stream().filter(part -> LongStream.of(keys).anyMatch(part::contains)).count();
    return pay("read", (int) touched, () -> super.read(copy, version, keys));
  }

  @Override
  public CompletableFuture<Void> scan(
      String copy, long version, KeyRange range, Consumer<Rows> pages) {
    return pay("scan", touched(range), () -> super.scan(copy, version, range, pages));
  }

  @Override
  public Optional<RowHistory> history() {
    return super.history()
        .map(
            history ->
                (copy, range, after, through, pages) ->
                    pay(
                        "changes",
                        touched(range),
                        () -> history.changes(copy, range, after, through, pages)));
  }

  @Override
  public Optional<Pins> pins() {
    return super.pins().map(PinsOnEveryNode::new);
  }

  private int touched(KeyRange range) {
    return (int) partitions.stream().filter(part -> part.intersect(range).isPresent()).count();
  }

  private <T> CompletableFuture<T> pay(String what, int calls, Supplier<CompletableFuture<T>> use) {
    CompletableFuture<Void> paid = new CompletableFuture<>();
    machine.carry(
        "store." + what,
        calls,
        2 * calls,
        (long) CALL_BYTES * calls,
        () -> node.runNow(() -> paid.complete(null)));
    return paid.thenCompose(now -> use.get());
  }

  private final class PinsOnEveryNode implements Pins {
    private final Pins pins;

    PinsOnEveryNode(Pins pins) {
      this.pins = pins;
    }

    @Override
    public CompletableFuture<Double> pin(String name, long version, Duration lease) {
      return pins.pin(name, version, lease);
    }

    @Override
    public CompletableFuture<Double> pin(String name, Map<String, Long> positions, Duration lease) {
      return pay("pin", fleet.storageNodes(), () -> pins.pin(name, positions, lease));
    }

    @Override
    public CompletableFuture<Void> unpin(String name) {
      return pay("pin", fleet.storageNodes(), () -> pins.unpin(name));
    }
  }
}
