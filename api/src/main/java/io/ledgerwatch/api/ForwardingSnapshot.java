package io.ledgerwatch.api;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Passes every call on to another snapshot. A wrapper overrides the calls that it changes. */
public class ForwardingSnapshot implements Snapshots.Snapshot {
  private final Snapshots.Snapshot snapshot;

  public ForwardingSnapshot(Snapshots.Snapshot snapshot) {
    this.snapshot = snapshot;
  }

  @Override
  public boolean isPrefix() {
    return snapshot.isPrefix();
  }

  @Override
  public CompletableFuture<Rows> read(long[] keys) {
    return snapshot.read(keys);
  }

  @Override
  public CompletableFuture<List<Snapshots.Mismatch>> comparePaths() {
    return snapshot.comparePaths();
  }

  @Override
  public CompletableFuture<Void> scan(KeyRange range, Consumer<Rows> pages) {
    return snapshot.scan(range, pages);
  }

  @Override
  public CompletableFuture<CheckRows> check(CheckQuery query) {
    return snapshot.check(query);
  }

  @Override
  public CompletableFuture<TableDigests> digestTables() {
    return snapshot.digestTables();
  }

  @Override
  public long rowsCompared() {
    return snapshot.rowsCompared();
  }

  @Override
  public void cancel() {
    snapshot.cancel();
  }

  @Override
  public void close() {
    snapshot.close();
  }
}
