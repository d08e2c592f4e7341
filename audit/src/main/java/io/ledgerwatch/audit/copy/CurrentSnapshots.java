package io.ledgerwatch.audit.copy;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Snapshots.Snapshot;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Snapshots of one copy as it is now, each with the heartbeat that it shows. */
public record CurrentSnapshots(Store store, String name) {
  /** Lends a snapshot to some work, and closes it when the work has ended. */
  public <T> CompletableFuture<T> look(Work<T> work) {
    return open()
        .thenCompose(
            snapshot ->
                completedFuture(snapshot)
                    .thenCompose(WantedRows.HEARTBEAT::from)
                    .thenCompose(row -> work.on(snapshot, SeenHeartbeat.text(row.values(), 0)))
                    .whenComplete((result, failure) -> snapshot.close()));
  }

  /** Text that changes if the copy restarts or goes back; empty if it cannot tell. */
  CompletableFuture<String> life() {
    return store.state(name).thenApply(state -> state.mayGoBack() ? "" : state.life());
  }

  CompletableFuture<Void> requireLife(String life) {
    return life()
        .thenAccept(
            now -> {
              if (!now.equals(life)) {
                throw new StoreException(
                    StoreException.Kind.UNAVAILABLE, "it restarted while it was read");
              }
            });
  }

  /** The copy's own position for one of its snapshots; 0 unless it reads by position. */
  static long position(Snapshot snapshot) {
    return snapshot instanceof At at ? at.position : 0;
  }

  private CompletableFuture<Snapshot> open() {
    return store.kind(name).oldReads()
        ? store.newest(name).thenApply(newest -> new At(new Copy.Plain(store, name), newest))
        : store.snapshots().orElseThrow().open(name);
  }

  public interface Work<T> {
    CompletableFuture<T> on(Snapshot snapshot, String heartbeat);
  }

  /** The snapshot of a copy that reads by position. */
  private record At(Copy copy, long position) implements Snapshot {
    @Override
    public boolean isPrefix() {
      return true;
    }

    @Override
    public CompletableFuture<Rows> read(long[] keys) {
      return copy.rows(position, WantedRows.keys(keys));
    }

    @Override
    public CompletableFuture<Void> scan(KeyRange range, Consumer<Rows> pages) {
      return copy.rows(position, WantedRows.all(range), pages);
    }

    @Override
    public void close() {}
  }
}
