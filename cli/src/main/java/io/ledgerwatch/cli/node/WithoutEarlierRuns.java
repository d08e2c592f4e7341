package io.ledgerwatch.cli.node;

import io.ledgerwatch.api.ForwardingStore;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.OwnTotal;
import io.ledgerwatch.api.Snapshots;
import io.ledgerwatch.api.Snapshots.Snapshot;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Gives no snapshot and no total of a member that is still at an earlier run, as one is that
 * replays its log from last night's backup. It is only behind, but that run's heartbeats and
 * receipts would be taken for this one's. The {@link RunMark} tells the two apart.
 *
 * <p>If the store itself has gone back that far, it has lost commits, and nothing is withheld.
 */
final class WithoutEarlierRuns extends ForwardingStore {
  /** No member is rebuilt between two snapshots this close, so the second need not be asked. */
  private static final long UNBROKEN_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

  private final Store store;
  private final String run;
  private final LongSupplier nanoTime;

  /** When each member's last snapshot that was given had been asked for. */
  private final Map<String, Long> givenAt = new ConcurrentHashMap<>();

  WithoutEarlierRuns(Store store, String run, LongSupplier nanoTime) {
    super(store);
    this.store = store;
    this.run = run;
    this.nanoTime = nanoTime;
  }

  @Override
  public CompletableFuture<Long> newest(String copy, List<KeyRange> partitions) {
    return store.newest(copy, partitions);
  }

  @Override
  public Optional<Snapshots> snapshots() {
    return store.snapshots().map(all -> copy -> open(all, copy));
  }

  @Override
  public List<OwnTotal> ownTotals() {
    return store.ownTotals().stream().map(this::guarded).toList();
  }

  private OwnTotal guarded(OwnTotal total) {
    String copy = total.copy();
    if (copy == null || snapshots().isEmpty()) {
      return total;
    }
    return new OwnTotal(
        copy,
        unwanted ->
            wasJustGiven(copy)
                ? total.query().ask(unwanted)
                : snapshots()
                    .orElseThrow()
                    .open(copy)
                    .thenAccept(Snapshot::close)
                    .thenCompose(given -> total.query().ask(unwanted)));
  }

  private CompletableFuture<Snapshot> open(Snapshots all, String copy) {
    long askedAt = nanoTime.getAsLong();
    return all.open(copy)
        .thenCompose(
            snapshot ->
                isAtAnEarlierRun(copy, snapshot)
                    .thenApply(
                        earlier -> {
                          if (earlier) {
                            throw new StoreException(
                                StoreException.Kind.UNAVAILABLE,
                                copy + " is still at an earlier run's rows");
                          }
                          givenAt.merge(copy, askedAt, Math::max);
                          return snapshot;
                        })
                    .whenComplete(
                        (given, failure) -> {
                          if (failure != null) {
                            snapshot.close();
                          }
                        }));
  }

  private CompletableFuture<Boolean> isAtAnEarlierRun(String copy, Snapshot snapshot) {
    CompletableFuture<Boolean> no = CompletableFuture.completedFuture(false);
    long[] mark = {RunMark.KEY};
    return wasJustGiven(copy)
        ? no
        : snapshot
            .read(mark)
            .thenCompose(
                its ->
                    RunMark.isAnothers(its.values(), run)
                        ? store
                            .readLatest(mark)
                            .thenApply(now -> !RunMark.isAnothers(now.values(), run))
                        : no);
  }

  private boolean wasJustGiven(String copy) {
    Long at = givenAt.get(copy);
    return at != null && nanoTime.getAsLong() - at < UNBROKEN_NANOS;
  }
}
