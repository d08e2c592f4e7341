package io.ledgerwatch.harness.lead;

import io.ledgerwatch.api.ForwardingSnapshot;
import io.ledgerwatch.api.ForwardingStore;
import io.ledgerwatch.api.Snapshots;
import io.ledgerwatch.api.Snapshots.Snapshot;
import io.ledgerwatch.api.Store;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;

/** The store as one audit reads it, so that its scans can end when it does. Thread-safe. */
final class OwnSnapshots extends ForwardingStore {
  private final Set<Snapshot> open = new HashSet<>();
  private boolean cancelled;

  OwnSnapshots(Store store) {
    super(store);
  }

  @Override
  public Optional<Snapshots> snapshots() {
    return super.snapshots().map(inner -> copy -> inner.open(copy).thenApply(this::noted));
  }

  /** Cancels every snapshot, also one that is still being opened. */
  synchronized void cancel() {
    cancelled = true;
    Set.copyOf(open).forEach(Snapshot::cancel);
  }

  private synchronized Snapshot noted(Snapshot snapshot) {
    open.add(snapshot);
    if (cancelled) {
      snapshot.cancel();
    }
    return new ForwardingSnapshot(snapshot) {
      @Override
      public void close() {
        forget(snapshot);
        super.close();
      }
    };
  }

  private synchronized void forget(Snapshot snapshot) {
    open.remove(snapshot);
  }
}
