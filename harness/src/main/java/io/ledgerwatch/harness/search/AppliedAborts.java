package io.ledgerwatch.harness.search;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.audit.exhibit.Exhibit;
import io.ledgerwatch.audit.exhibit.PlacementExhibit;
import io.ledgerwatch.audit.search.WindowSearch;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Counts the aborted transfers that only some copies have in a window, as a deposed source does
 * when it rejoins.
 */
record AppliedAborts(
    Function<List<TransferId>, CompletableFuture<List<Transfer>>> log,
    WindowSearch search,
    Executor slowWork) {
  /** Gives the count to the first exhibit of an aborted transfer. */
  CompletableFuture<List<Exhibit>> count(List<Exhibit> exhibits) {
    List<Exhibit> first =
        exhibits.stream()
            .filter(one -> one instanceof PlacementExhibit found && isAborted(found.logged()))
            .limit(1)
            .toList();
    return Placements.each(
        exhibits, one -> first.contains(one) ? count(one) : completedFuture(one));
  }

  private CompletableFuture<Exhibit> count(PlacementExhibit first) {
    return CompletableFuture.supplyAsync(() -> search.shownLike(first.id()), slowWork)
        .thenCompose(log)
        .thenApply(
            records ->
                new PlacementExhibit(
                    first.id(),
                    first.logged(),
                    first.copies(),
                    records.stream().filter(AppliedAborts::isAborted).count()));
  }

  private static boolean isAborted(@Nullable Transfer logged) {
    return logged != null && logged.outcome() == Outcome.ABORTED;
  }
}
