package io.ledgerwatch.harness.sim.engine;

import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.LatestRows;
import io.ledgerwatch.api.Pins;
import io.ledgerwatch.api.RowHistory;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.Transactions;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** One node's calls to the simulated store. A request may arrive long after its time is up. */
final class SimConnection implements Store, Pins {
  private final SimStore store;
  private final SimNode node;

  SimConnection(SimStore store, SimNode node) {
    this.store = store;
    this.node = node;
  }

  @Override
  public List<String> copies() {
    return List.of("primary", "replica-1");
  }

  @Override
  public CompletableFuture<LatestRows> readLatest(long[] keys) {
    return call(() -> store.readLatest(keys));
  }

  @Override
  public CompletableFuture<Commits> commit(Transactions batch) {
    store.witness().sent(batch);
    return call(() -> store.commit(batch)).exceptionally(failure -> new Commits(batch.size()));
  }

  @Override
  public boolean takesChains() {
    return store.takesChains();
  }

  @Override
  public CompletableFuture<Void> fill(KeyRange range, byte[] value) {
    return call(
        () -> {
          store.fill(range, value);
          return null;
        });
  }

  @Override
  public CompletableFuture<Long> newest(String copy) {
    return call(store::newest);
  }

  @Override
  public CompletableFuture<CopyState> state(String copy) {
    return call(() -> new CopyState("0", "0", "0", 0));
  }

  @Override
  public CompletableFuture<Rows> read(String copy, long version, long[] keys) {
    return call(() -> store.read(version, keys));
  }

  @Override
  public CompletableFuture<Void> scan(
      String copy, long version, KeyRange range, Consumer<Rows> pages) {
    return call(() -> store.scan(version, range)).thenAccept(pages);
  }

  @Override
  public Optional<RowHistory> history() {
    return Optional.of(
        (copy, range, after, through, pages) ->
            call(() -> store.changes(range, after, through)).thenAccept(pages));
  }

  @Override
  public Optional<Pins> pins() {
    return Optional.of(this);
  }

  @Override
  public CompletableFuture<Double> pin(String name, long version, Duration lease) {
    return call(() -> store.pin(name, version));
  }

  @Override
  public CompletableFuture<Void> unpin(String name) {
    return call(
        () -> {
          store.unpin(name);
          return null;
        });
  }

  @Override
  public void close() {}

  private <T> CompletableFuture<T> call(Supplier<T> work) {
    return node.askStore(() -> CompletableFuture.completedFuture(work.get()));
  }
}
