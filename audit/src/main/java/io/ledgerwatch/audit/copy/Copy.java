package io.ledgerwatch.audit.copy;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongPredicate;

/** One copy, as the audit uses it. The calls mean what they do on {@link Store}. */
public interface Copy {
  CompletableFuture<Long> newest();

  CompletableFuture<Void> rows(long position, WantedRows wanted, Consumer<Rows> pages);

  CompletableFuture<Void> changes(
      KeyRange range, long after, long through, Consumer<Changes> pages);

  /** The wanted rows in one piece. */
  default CompletableFuture<Rows> rows(long position, WantedRows wanted) {
    Rows all = new Rows(position, 16);
    return rows(position, wanted, WantedRows.into(all)).thenApply(done -> all);
  }

  /** The changes to the wanted rows in one piece. */
  default CompletableFuture<Changes> changes(WantedRows wanted, long after, long through) {
    Changes all = new Changes(16);
    if (after >= through) {
      return completedFuture(all);
    }
    LongPredicate isWanted = wanted.filter();
    Consumer<Changes> keep =
        page -> {
          for (int i = 0; i < page.size(); i++) {
            if (isWanted.test(page.keys().get(i))) {
              all.add(page, i);
            }
          }
        };
    return changes(wanted.range(), after, through, keep).thenApply(done -> all);
  }

  /** A copy as its store gives it. */
  record Plain(Store store, String name) implements Copy {
    @Override
    public CompletableFuture<Long> newest() {
      return store.newest(name);
    }

    @Override
    public CompletableFuture<Void> rows(long position, WantedRows wanted, Consumer<Rows> pages) {
      Consumer<Rows> checked =
          page -> {
            if (page.version() != position) {
              throw new StoreException(
                  StoreException.Kind.UNAVAILABLE,
                  name + " was asked for position " + position + " and read " + page.version());
            }
            pages.accept(page);
          };
      return wanted.from(
          keys -> store.read(name, position, keys),
          range -> store.scan(name, position, range, checked),
          checked);
    }

    @Override
    public CompletableFuture<Void> changes(
        KeyRange range, long after, long through, Consumer<Changes> pages) {
      return store.history().orElseThrow().changes(name, range, after, through, pages);
    }
  }
}
