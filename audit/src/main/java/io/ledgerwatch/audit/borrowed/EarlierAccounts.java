package io.ledgerwatch.audit.borrowed;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.audit.Decimal;
import io.ledgerwatch.audit.copy.CurrentSnapshots;
import io.ledgerwatch.audit.copy.WantedRows;
import io.ledgerwatch.audit.workload.Bank;
import java.math.BigDecimal;
import java.util.concurrent.CompletableFuture;

/**
 * The accounts that an earlier run with a larger bank left on a follower, whose pipeline need not
 * carry the emptying of the store. They follow this bank's last account with no gap.
 *
 * @param sum of their balances
 */
public record EarlierAccounts(long count, BigDecimal sum) {
  public static final EarlierAccounts NONE = new EarlierAccounts(0, BigDecimal.ZERO);

  /**
   * Those that a copy has now. Fails, with the remedy, while it has any other row beyond the bank,
   * or any hold.
   */
  public static CompletableFuture<EarlierAccounts> on(Store plain, String copy, Bank bank) {
    WantedRows beyond =
        WantedRows.all(
            new KeyRange(
                bank.holds().comeAndGo() ? bank.accounts() : bank.size(),
                KeyRange.table(Keys.ACCOUNTS).to()));
    Finder finder = new Finder(copy, bank);
    return new CurrentSnapshots(plain, copy)
        .look((snapshot, shown) -> beyond.from(snapshot, finder::take))
        .thenApply(done -> finder.result());
  }

  private static final class Finder {
    private final String copy;
    private final long first;
    private EarlierAccounts found = NONE;
    private long last;
    private boolean keepsAHold;

    Finder(String copy, Bank bank) {
      this.copy = copy;
      first = bank.size();
      last = first - 1;
    }

    void take(Rows page) {
      for (int i = 0; i < page.size(); i++) {
        long balance = Decimal.read(page.values(), i);
        if (page.keys().get(i) < first) {
          keepsAHold |= balance != 0;
          continue;
        }
        last = Math.max(last, page.keys().get(i));
        if (balance >= 0) {
          found = new EarlierAccounts(found.count + 1, found.sum.add(BigDecimal.valueOf(balance)));
        }
      }
    }

    EarlierAccounts result() {
      if (keepsAHold) {
        throw new StoreException(
            StoreException.Kind.UNAVAILABLE,
            copy
                + " to delete the holds that were tried before the load; load.holds needs a pipeline that carries deletions");
      }
      if (first + found.count != last + 1) {
        throw new StoreException(
            StoreException.Kind.UNAVAILABLE,
            "%s to lose its rows beyond the bank, up to account %d, which are not what a run with more accounts leaves; empty its accounts"
                .formatted(copy, last));
      }
      return found;
    }
  }
}
