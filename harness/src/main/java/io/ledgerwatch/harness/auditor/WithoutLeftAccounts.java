package io.ledgerwatch.harness.auditor;

import io.ledgerwatch.api.ForwardingSnapshot;
import io.ledgerwatch.api.ForwardingStore;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.OwnTotal;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Snapshots;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.audit.borrowed.EarlierAccounts;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.harness.facts.LeftAccounts;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the {@link LeftAccounts} out of a follower's scans and its own total. A write to one still
 * shows in its history, and any other row beyond the bank in its scans. Thread-safe.
 */
final class WithoutLeftAccounts extends ForwardingStore {
  private final long accounts;
  private final Supplier<LeftAccounts> known;

  WithoutLeftAccounts(Store store, Bank bank, Supplier<LeftAccounts> known) {
    super(store);
    accounts = bank.size();
    this.known = known;
  }

  @Override
  public CompletableFuture<Void> scan(
      String copy, long version, KeyRange range, Consumer<Rows> pages) {
    return filtered(copy, pages, all -> super.scan(copy, version, range, all));
  }

  @Override
  public Optional<Snapshots> snapshots() {
    return super.snapshots()
        .map(inner -> copy -> inner.open(copy).thenApply(open -> without(copy, open)));
  }

  @Override
  public List<OwnTotal> ownTotals() {
    return super.ownTotals().stream()
        .map(
            one ->
                new OwnTotal(
                    one.copy(),
                    unwanted ->
                        one.query().ask(unwanted).thenApply(answer -> less(one.copy(), answer))))
        .toList();
  }

  private Snapshots.Snapshot without(String copy, Snapshots.Snapshot snapshot) {
    return !kind(copy).downstream()
        ? snapshot
        : new ForwardingSnapshot(snapshot) {
          @Override
          public CompletableFuture<Void> scan(KeyRange range, Consumer<Rows> pages) {
            return filtered(copy, pages, all -> super.scan(range, all));
          }
        };
  }

  private CompletableFuture<Void> filtered(
      String copy, Consumer<Rows> pages, Function<Consumer<Rows>, CompletableFuture<Void>> scan) {
    EarlierAccounts left = known.get().followers().get(copy);
    if (!kind(copy).downstream() || EarlierAccounts.NONE.equals(left)) {
      return scan.apply(pages);
    }
    KeyRange hidden =
        new KeyRange(
            accounts, left == null ? KeyRange.table(Keys.ACCOUNTS).to() : accounts + left.count());
    AtomicBoolean hasHidden = new AtomicBoolean();
    return scan.apply(
            page -> {
              Rows rest = outside(hidden, page);
              hasHidden.compareAndSet(false, rest.size() < page.size());
              pages.accept(rest);
            })
        .thenRun(
            () -> {
              if (left == null && hasHidden.get()) {
                throw new StoreException(
                    StoreException.Kind.NOT_YET,
                    "this node has not heard which accounts an earlier run left on " + copy);
              }
            });
  }

  private static Rows outside(KeyRange hidden, Rows page) {
    Rows rest = new Rows(page.version(), page.size());
    for (int i = 0; i < page.size(); i++) {
      if (!hidden.contains(page.keys().get(i))) {
        rest.add(page.keys().get(i), page.values().get(i));
      }
    }
    return rest;
  }

  /** A follower that has been loaded anew no longer has them. */
  private OwnTotal.Answer less(@Nullable String copy, OwnTotal.Answer all) {
    EarlierAccounts left = copy == null ? null : known.get().followers().get(copy);
    return (left == null || all.accounts() < accounts + left.count())
        ? all
        : new OwnTotal.Answer(
            all.query(),
            all.version(),
            all.accounts() - left.count(),
            all.sum().subtract(left.sum()),
            all.marker());
  }
}
