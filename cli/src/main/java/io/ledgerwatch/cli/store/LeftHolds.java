package io.ledgerwatch.cli.store;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.LatestRows;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.api.kit.Retry;
import io.ledgerwatch.audit.Decimal;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.cli.plan.Follower;
import io.ledgerwatch.cli.plan.Plan;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Empties the holds on followers that an earlier run left them on. A pipeline need not carry the
 * emptying of a store, and no later write may come to such a row. So every hold is inserted and
 * deleted once. The launcher does that before any node starts, as a leader's late insert could come
 * in the middle of the load.
 */
public final class LeftHolds {
  private static final Duration PATIENCE = Duration.ofSeconds(30);
  private static final int KEYS_IN_A_BATCH = 256;

  private LeftHolds() {}

  /** A log is read from this run's mark on, so it has nothing of an earlier run. */
  public static boolean areFearedIn(Plan plan) {
    return plan.bank().holds().comeAndGo()
        && plan.followers().stream().anyMatch(one -> !one.kind().equals(Follower.LOG_KIND));
  }

  public static void empty(Store store, Bank bank) {
    KeyRange holds = bank.holds().keys();
    byte[] any = Decimal.bytes(bank.openingAsStored(0));
    Retry.within(PATIENCE, "cannot insert the holds", () -> LogTrial.join(store.fill(holds, any)));
    for (long from = holds.from(); from < holds.to(); from += KEYS_IN_A_BATCH) {
      long[] keys = LongStream.range(from, holds.to()).limit(KEYS_IN_A_BATCH).toArray();
      // A stale read may lack a row, so absence counts only once a deletion of it has been sent.
      Set<Long> sent = new HashSet<>();
      Retry.within(
          PATIENCE,
          "cannot delete the holds",
          () ->
              LogTrial.join(
                  store.readLatest(keys).thenCompose(rows -> delete(store, keys, rows, sent))));
    }
  }

  private static CompletableFuture<Void> delete(
      Store store, long[] keys, LatestRows rows, Set<Long> sent) {
    Transactions batch = new Transactions(keys.length);
    for (int row = 0; row < keys.length; row++) {
      if (!rows.values().isAbsent(row)) {
        batch.delete(keys[row], rows, row);
        batch.end();
        sent.add(keys[row]);
      }
    }
    return (batch.size() == 0 ? completedFuture(new Commits(0)) : store.commit(batch))
        .thenAccept(
            answers -> {
              if (sent.size() < keys.length
                  || !IntStream.range(0, answers.size())
                      .allMatch(one -> answers.status(one).isCommitted())) {
                throw new StoreException(StoreException.Kind.UNAVAILABLE, "some are still there");
              }
            });
  }
}
