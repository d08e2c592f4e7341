package io.ledgerwatch.api.kit;

import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.ForwardingStore;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.Transactions;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Keeps a run's transfers out of any later run on the same prefix. A host that was stopped sends
 * the request that it had in hand whenever it wakes. A later claim empties every slot, so a
 * transfer that expects a receipt is refused by then. One that expects an empty slot is made to
 * read the run's mark too, in its own transaction. Thread-safe.
 *
 * <p>Fences and heartbeats are left as they are, since they must still commit in a store that has
 * lost the mark along with everything else.
 */
public final class WithinARun extends ForwardingStore {
  private final Store store;
  private final long markKey;
  private final byte[] mark;

  /** The store's adapter must take {@link Transactions#isRead reads}. */
  public WithinARun(Store store, long markKey, String mark) {
    super(store);
    this.store = store;
    this.markKey = markKey;
    this.mark = mark.getBytes(StandardCharsets.UTF_8);
  }

  @Override
  public CompletableFuture<Long> newest(String copy, List<KeyRange> partitions) {
    return store.newest(copy, partitions);
  }

  @Override
  public CompletableFuture<Commits> commit(Transactions batch) {
    if (IntStream.range(0, batch.size()).noneMatch(one -> fitsAnyRun(batch, one))) {
      return store.commit(batch);
    }
    return store
        .readLatest(new long[] {markKey})
        .handle(
            (row, failure) ->
                failure == null && Arrays.equals(row.values().get(0), mark)
                    ? store.commit(batch.withRead(one -> fitsAnyRun(batch, one), markKey, row))
                    : CompletableFuture.completedFuture(Commits.refused(batch.size())))
        .thenCompose(answers -> answers);
  }

  /** Whether it is a transfer to an empty slot. Its last write is its receipt. */
  private static boolean fitsAnyRun(Transactions batch, int transaction) {
    int last = batch.endWrite(transaction) - 1;
    return (last > batch.firstWrite(transaction) || !batch.payments().isEmpty())
        && batch.expected().isAbsent(last);
  }
}
