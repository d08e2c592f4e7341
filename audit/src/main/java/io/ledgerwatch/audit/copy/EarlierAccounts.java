package io.ledgerwatch.audit.copy;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.audit.Bank;
import java.util.concurrent.CompletableFuture;

/**
 * The accounts that an earlier run with a larger bank left on followers. No write of this run
 * replaces them, and the audit could not tell them from rows that a follower has made up.
 */
public final class EarlierAccounts {
  private EarlierAccounts() {}

  /** Fails, with the remedy, while a follower has one. */
  public static CompletableFuture<Void> requireNone(Store store, Bank bank) {
    Store plain = store instanceof UniformStore uniform ? uniform.plain() : store;
    WantedRows beyond =
        WantedRows.all(new KeyRange(bank.accounts(), KeyRange.table(Keys.ACCOUNTS).to()));
    CompletableFuture<?> all = CompletableFuture.completedFuture(null);
    for (String copy : EarlierSlots.holders(plain)) {
      all =
          all.thenCompose(
                  before ->
                      new CurrentSnapshots(plain, copy)
                          .look((snapshot, shown) -> beyond.from(snapshot)))
              .thenAccept(
                  rows -> {
                    if (rows.size() > 0) {
                      throw new StoreException(
                          StoreException.Kind.UNAVAILABLE,
                          "%s to lose account %d, which an earlier run with more accounts has left there; empty its accounts between such runs"
                              .formatted(copy, rows.keys().get(0)));
                    }
                  });
    }
    return all.thenAccept(done -> {});
  }
}
