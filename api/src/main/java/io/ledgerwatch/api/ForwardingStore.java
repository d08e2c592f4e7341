package io.ledgerwatch.api;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Passes every call on to another store. A wrapper overrides the calls that it changes. The newest
 * position of some partitions is that of the whole copy, so that one override changes both.
 */
public class ForwardingStore implements Store {
  private final Store inner;

  public ForwardingStore(Store inner) {
    this.inner = inner;
  }

  @Override
  public List<String> copies() {
    return inner.copies();
  }

  @Override
  public CompletableFuture<LatestRows> readLatest(long[] keys) {
    return inner.readLatest(keys);
  }

  @Override
  public CompletableFuture<Commits> commit(Transactions batch) {
    return inner.commit(batch);
  }

  @Override
  public CompletableFuture<Void> fill(KeyRange range, byte[] value) {
    return inner.fill(range, value);
  }

  @Override
  public boolean fillsAtOnce() {
    return inner.fillsAtOnce();
  }

  @Override
  public CompletableFuture<Long> newest(String copy) {
    return inner.newest(copy);
  }

  @Override
  public CompletableFuture<CopyState> state(String copy) {
    return inner.state(copy);
  }

  @Override
  public CompletableFuture<Mishaps> mishaps(String copy, long after) {
    return inner.mishaps(copy, after);
  }

  @Override
  public Optional<AbandonedLogs> abandonedLogs() {
    return inner.abandonedLogs();
  }

  @Override
  public Optional<Drops> drops(String copy) {
    return inner.drops(copy);
  }

  @Override
  public CompletableFuture<Rows> read(String copy, long version, long[] keys) {
    return inner.read(copy, version, keys);
  }

  @Override
  public CompletableFuture<Void> scan(
      String copy, long version, KeyRange range, Consumer<Rows> pages) {
    return inner.scan(copy, version, range, pages);
  }

  @Override
  public List<KeyRange> partitions() {
    return inner.partitions();
  }

  @Override
  public boolean takesChains() {
    return inner.takesChains();
  }

  @Override
  public boolean addsDifferences() {
    return inner.addsDifferences();
  }

  @Override
  public Map<String, IngredientSupport.Count> spellingCounts() {
    return inner.spellingCounts();
  }

  @Override
  public Optional<RowHistory> history() {
    return inner.history();
  }

  @Override
  public Set<Promise> promises() {
    return inner.promises();
  }

  /** A wrapper that hides {@link #history} hides it for every copy. */
  @Override
  public CopyKind kind(String copy) {
    return history().isPresent() ? inner.kind(copy) : inner.kind(copy).with(CopyKind.History.NONE);
  }

  @Override
  public Optional<Snapshots> snapshots() {
    return inner.snapshots();
  }

  @Override
  public Optional<ShardLogs> shards() {
    return inner.shards();
  }

  @Override
  public List<BankStatement> statements() {
    return inner.statements();
  }

  @Override
  public boolean hasLedgerTables() {
    return inner.hasLedgerTables();
  }

  @Override
  public LongForks longForks() {
    return inner.longForks();
  }

  @Override
  public List<OwnTotal> ownTotals() {
    return inner.ownTotals();
  }

  @Override
  public List<String> blindSpots() {
    return inner.blindSpots();
  }

  @Override
  public Optional<Pins> pins() {
    return inner.pins();
  }

  @Override
  public Optional<ChangeStream> changeStream() {
    return inner.changeStream();
  }

  @Override
  public void close() {
    inner.close();
  }
}
