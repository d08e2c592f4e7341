package io.ledgerwatch.refstore;

import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.CopyKind;
import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.LatestRows;
import io.ledgerwatch.api.OwnTotal;
import io.ledgerwatch.api.Pins;
import io.ledgerwatch.api.Promise;
import io.ledgerwatch.api.RowHistory;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Snapshots;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.mvstore.TableClient;
import io.ledgerwatch.refstore.commit.CommitClient;
import io.ledgerwatch.refstore.gateway.GatewayClient;
import io.ledgerwatch.refstore.storage.StorageNode;
import io.ledgerwatch.wire.Network;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A connection to the reference store. It writes to the commit tier and reads from storage nodes,
 * and counts in versions: {@link #open} adds the positions of the store's {@link Mode}.
 */
public final class RefStore implements Store {
  private final RefStoreLayout layout;
  private final List<KeyRange> partitions;
  private final CommitClient commits;
  private final TableClient tables;
  private final Snapshots present;
  private final @Nullable GatewayClient gateway;

  public static Store open(RefStoreLayout layout, Network network) {
    Store store = new RefStore(layout, network, layout.gateways() > 0);
    Mode mode = layout.mode();
    return mode.sharedVersions() || mode.ownPositions() ? new Positioned(store, mode) : store;
  }

  RefStore(RefStoreLayout layout, Network network, boolean throughGateway) {
    this.layout = layout;
    partitions = layout.partitions();
    commits = new CommitClient(layout, network);
    gateway = throughGateway ? new GatewayClient(network, layout.gatewayNodes()) : null;
    tables = StorageNode.client(layout, network);
    present = new PresentSnapshots(commits, tables);
  }

  @Override
  public List<String> copies() {
    return RefStoreLayout.COPIES;
  }

  @Override
  public CompletableFuture<LatestRows> readLatest(long[] keys) {
    if (gateway != null) {
      return gateway.readLatest(keys);
    }
    return layout.mode().freshReads()
        ? commits.barrier().thenCompose(end -> tables.readLatest(RefStoreLayout.PRIMARY, end, keys))
        : tables.readLatest(RefStoreLayout.PRIMARY, keys);
  }

  @Override
  public CompletableFuture<Commits> commit(Transactions batch) {
    return gateway == null ? commits.commit(batch) : gateway.commit(batch);
  }

  @Override
  public CompletableFuture<Void> fill(KeyRange range, byte[] value) {
    return commits.fill(range, value);
  }

  @Override
  public boolean fillsAtOnce() {
    return true;
  }

  @Override
  public CompletableFuture<Long> newest(String copy) {
    return tables.newest(copy);
  }

  @Override
  public CompletableFuture<Long> newest(String copy, List<KeyRange> partitions) {
    return tables.newest(copy, partitions);
  }

  @Override
  public CompletableFuture<CopyState> state(String copy) {
    return tables
        .state(copy)
        .thenCombine(
            commits.term(),
            (own, term) ->
                new CopyState(
                        own.life(),
                        term.isPresent() ? own.tail() + " " + term.getAsLong() : "",
                        own.history(),
                        own.historyStart())
                    .begunAt(own.historyBegan()));
  }

  @Override
  public CompletableFuture<Rows> read(String copy, long version, long[] keys) {
    return layout.mode().oldReads() ? tables.read(copy, version, keys) : noOldReads();
  }

  @Override
  public CompletableFuture<Void> scan(
      String copy, long version, KeyRange range, Consumer<Rows> pages) {
    return layout.mode().oldReads() ? tables.scan(copy, version, range, pages) : noOldReads();
  }

  @Override
  public List<KeyRange> partitions() {
    return partitions;
  }

  @Override
  public boolean takesChains() {
    return true;
  }

  @Override
  public boolean addsDifferences() {
    return layout.mode().relative();
  }

  @Override
  public Optional<RowHistory> history() {
    return layout.rowHistory() ? Optional.of(tables) : Optional.empty();
  }

  @Override
  public Set<Promise> promises() {
    Set<Promise> promises =
        EnumSet.of(
            Promise.SAME_POSITIONS,
            Promise.POSITION_IN_REPLY,
            Promise.FRESH_READS,
            Promise.HISTORY_LISTS_EVERY_WRITE);
    if (layout.mode().ownPositions()) {
      promises.removeAll(Set.of(Promise.SAME_POSITIONS, Promise.POSITION_IN_REPLY));
    }
    if (!layout.mode().freshReads()) {
      promises.remove(Promise.FRESH_READS);
    }
    return promises;
  }

  @Override
  public CopyKind kind(String copy) {
    return new CopyKind(
        layout.rowHistory() ? CopyKind.History.OWN : CopyKind.History.NONE,
        layout.mode().oldReads(),
        true,
        layout.mode().ownPositions() && copy.equals(RefStoreLayout.FOLLOWER));
  }

  @Override
  public Optional<Snapshots> snapshots() {
    return layout.mode().oldReads() ? Optional.empty() : Optional.of(present);
  }

  @Override
  public List<OwnTotal> ownTotals() {
    return ShardTotals.of(tables, layout.mode());
  }

  @Override
  public Optional<Pins> pins() {
    return Optional.of(tables.pins());
  }

  @Override
  public void close() {
    tables.close();
  }

  private static <T> CompletableFuture<T> noOldReads() {
    return CompletableFuture.failedFuture(
        new StoreException(StoreException.Kind.UNAVAILABLE, "store.options.old_reads is false"));
  }
}
