package io.ledgerwatch.refstore;

import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.LatestRows;
import io.ledgerwatch.api.Pins;
import io.ledgerwatch.api.RowHistory;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.mvstore.TableClient;
import io.ledgerwatch.refstore.commit.CommitClient;
import io.ledgerwatch.refstore.gateway.GatewayClient;
import io.ledgerwatch.refstore.storage.StorageNode;
import io.ledgerwatch.wire.Network;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The reference store's adapter. It writes to the commit tier and reads from storage nodes. */
public final class RefStore implements Store {
  private final RefStoreLayout layout;
  private final CommitClient commits;
  private final TableClient tables;
  private final @Nullable GatewayClient gateway;

  public RefStore(RefStoreLayout layout, Network network) {
    this(layout, network, layout.gateways() > 0);
  }

  RefStore(RefStoreLayout layout, Network network, boolean throughGateway) {
    this.layout = layout;
    commits = new CommitClient(network);
    gateway = throughGateway ? new GatewayClient(network, layout.gatewayNodes()) : null;
    tables = StorageNode.client(layout, network);
  }

  @Override
  public List<String> copies() {
    return RefStoreLayout.COPIES;
  }

  @Override
  public CompletableFuture<LatestRows> readLatest(long[] keys) {
    return gateway == null
        ? tables.readLatest(RefStoreLayout.PRIMARY, keys)
        : gateway.readLatest(keys);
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
  public CompletableFuture<Long> newest(String copy) {
    return tables.newest(copy);
  }

  @Override
  public CompletableFuture<Rows> read(String copy, long version, long[] keys) {
    return tables.read(copy, version, keys);
  }

  @Override
  public CompletableFuture<Void> scan(
      String copy, long version, KeyRange range, Consumer<Rows> pages) {
    return tables.scan(copy, version, range, pages);
  }

  @Override
  public List<KeyRange> partitions() {
    return layout.partitions();
  }

  @Override
  public boolean takesChains() {
    return true;
  }

  @Override
  public Optional<RowHistory> history() {
    return layout.rowHistory() ? Optional.of(tables) : Optional.empty();
  }

  @Override
  public Optional<Pins> pins() {
    return Optional.of(tables.pins());
  }

  @Override
  public void close() {
    tables.close();
  }
}
