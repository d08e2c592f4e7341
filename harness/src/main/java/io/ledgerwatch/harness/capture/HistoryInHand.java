package io.ledgerwatch.harness.capture;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.audit.capture.Capture;
import io.ledgerwatch.audit.capture.Versions;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Bounds the history that an auditor has read and not yet worked on. Nobody knows a piece's size
 * before it is read, and any number of leaders and deputies may ask. So work whose pages no longer
 * fit lets them all go, and is refused. The oldest work of the audit itself goes on, unless it
 * would not fit even alone. Thread-safe.
 */
final class HistoryInHand {
  /** So little is never refused, or large reads would keep heartbeats from being found. */
  private static final long FEW_BYTES = 1 << 16;

  /** The answer to a question is made from a copy of its pages, which grows by doubling. */
  private static final int COPIES_FOR_AN_ANSWER = 3;

  private final long budgetBytes;
  private final Set<Hold> ofTheAudit = new LinkedHashSet<>();
  private long bytes;

  HistoryInHand(long budgetBytes) {
    this.budgetBytes = budgetBytes;
  }

  /**
   * Does work without which nothing is verified.
   *
   * @param unheld does the same and holds no pages, if they are more than the whole budget
   */
  <T> CompletableFuture<T> audit(
      Function<Hold, CompletableFuture<T>> work, Supplier<CompletableFuture<T>> unheld) {
    return audit(
        hold ->
            work.apply(hold)
                .exceptionallyCompose(
                    failure ->
                        hold.tooLarge ? unheld.get() : CompletableFuture.failedFuture(failure)));
  }

  /** The same, for work that is then refused. */
  <T> CompletableFuture<T> audit(Function<Hold, CompletableFuture<T>> work) {
    Hold hold = new Hold(budgetBytes);
    synchronized (this) {
      ofTheAudit.add(hold);
    }
    return hold.during(work);
  }

  /** Answers a question for rows, which may be about any stretch of history. */
  <T> CompletableFuture<T> question(Function<Hold, CompletableFuture<T>> work) {
    return new Hold(budgetBytes / COPIES_FOR_AN_ANSWER).during(work);
  }

  /** The pages of one piece of work. */
  final class Hold {
    private final long mostBytes;
    private final List<List<Changes>> listings = new ArrayList<>();
    private Versions wanted = Versions.ALL;
    private long held;
    private boolean refused;
    private volatile boolean tooLarge;

    private Hold(long mostBytes) {
      this.mostBytes = mostBytes;
    }

    /** Lets the other changes of later listings pass, so that a part of a large piece fits. */
    void keepOnly(Versions some) {
      wanted = some;
    }

    private Changes wantedOf(Changes page) {
      return wanted.equals(Versions.ALL)
          ? page
          : new Capture(List.of(), List.of(page)).changesIn(KeyRange.ALL, wanted);
    }

    /** Every page of a listing, or a failure. */
    CompletableFuture<List<Changes>> read(
        Function<Consumer<Changes>, CompletableFuture<Void>> listing) {
      List<Changes> pages = new ArrayList<>();
      synchronized (HistoryInHand.this) {
        listings.add(pages);
      }
      return listing.apply(page -> take(wantedOf(page), pages)).thenApply(done -> whole(pages));
    }

    private <T> CompletableFuture<T> during(Function<Hold, CompletableFuture<T>> work) {
      return CompletableFuture.completedFuture(this)
          .thenCompose(work)
          .whenComplete((result, failure) -> letGo());
    }

    private void take(Changes page, List<Changes> pages) {
      synchronized (HistoryInHand.this) {
        if (refused) {
          return;
        }
        pages.add(page);
        held += page.heapBytes();
        bytes += page.heapBytes();
        tooLarge = held > mostBytes;
        if (tooLarge || (bytes > budgetBytes && held > FEW_BYTES && !isOldest())) {
          letGo();
        }
      }
    }

    private boolean isOldest() {
      return ofTheAudit.stream()
          .filter(one -> one.held > FEW_BYTES)
          .limit(1)
          .anyMatch(this::equals);
    }

    private List<Changes> whole(List<Changes> pages) {
      synchronized (HistoryInHand.this) {
        if (refused) {
          throw new StoreException(
              StoreException.Kind.UNAVAILABLE, "the auditor has no room for so much history");
        }
        return List.copyOf(pages);
      }
    }

    private void letGo() {
      synchronized (HistoryInHand.this) {
        refused = true;
        ofTheAudit.remove(this);
        listings.forEach(List::clear);
        bytes -= held;
        held = 0;
      }
    }
  }
}
