package io.ledgerwatch.harness.search;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.audit.exhibit.Exhibit;
import io.ledgerwatch.audit.exhibit.Exhibit.Change;
import io.ledgerwatch.audit.exhibit.PlacementExhibit;
import io.ledgerwatch.audit.exhibit.PlacementExhibit.Shown;
import io.ledgerwatch.audit.exhibit.PlacementExhibit.Write;
import io.ledgerwatch.audit.search.RowSearch;
import io.ledgerwatch.harness.Futures;
import io.ledgerwatch.harness.capture.Auditors;
import io.ledgerwatch.harness.check.Window;
import io.ledgerwatch.harness.check.Windows;
import io.ledgerwatch.wire.Loop;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * A copy that seems to lack a transfer may have it in a part of the history that a search had no
 * room for. So the changes of that transfer's one slot are fetched, from every window so far.
 *
 * @param end the last window to look in
 */
record UnsearchedReceipts(Loop loop, Auditors auditors, Windows windows, Window end) {
  private static final Duration LIMIT = Duration.ofSeconds(3);

  /** Adds the receipts that are found, and leaves out a placement whose slots cannot be had. */
  CompletableFuture<List<Exhibit>> add(List<Exhibit> exhibits) {
    return Futures.all(exhibits.stream().map(this::add).toList())
        .thenApply(all -> all.stream().flatMap(Optional::stream).toList());
  }

  private CompletableFuture<Optional<Exhibit>> add(Exhibit exhibit) {
    if (!(exhibit instanceof PlacementExhibit placement)) {
      return completedFuture(Optional.of(exhibit));
    }
    Optional<Write> seen =
        placement.copies().stream().flatMap(shown -> shown.receipts().stream()).findFirst();
    List<String> lacking =
        placement.copies().stream()
            .filter(shown -> shown.receipts().isEmpty())
            .map(Shown::copy)
            .toList();
    if (seen.isEmpty() || lacking.isEmpty()) {
      return completedFuture(Optional.of(exhibit));
    }
    return auditors
        .patience()
        .some(loop, LIMIT, lacking, copy -> writes(copy, seen.get()))
        .thenApply(
            found ->
                found.size() < lacking.size()
                    ? Optional.empty()
                    : Optional.of(with(placement, found)));
  }

  /** Where a copy wrote the same receipt. */
  private CompletableFuture<List<Write>> writes(String copy, Write seen) {
    Window last =
        windows.unverified().stream()
            .filter(one -> one.ordinal() <= end.ordinal() && one.readOn().contains(copy))
            .reduce(windows.verified(), (earlier, later) -> later);
    return auditors
        .captured(
            windows.between(windows.verified(), last, copy).pieces(),
            KeyRange.single(seen.slot().key()))
        .thenApply(
            capture ->
                RowSearch.changes(capture).stream()
                    .filter(change -> Objects.equals(change.after(), seen.slot().after()))
                    .limit(1)
                    .map(change -> place(copy, change, seen))
                    .toList());
  }

  private Write place(String copy, Change change, Write seen) {
    return auditors.layout().hasMembersPositions(copy)
        ? new Write(change.own(), change.own(), change)
        : new Write(seen.position(), seen.commit(), change);
  }

  private static PlacementExhibit with(PlacementExhibit placement, Map<String, List<Write>> found) {
    return new PlacementExhibit(
        placement.id(),
        placement.logged(),
        placement.copies().stream()
            .map(
                shown ->
                    new Shown(
                        shown.copy(),
                        shown.numbered(),
                        shown.heartbeatAt(),
                        found.getOrDefault(shown.copy(), shown.receipts()),
                        shown.rows()))
            .toList());
  }
}
