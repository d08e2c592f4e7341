package io.ledgerwatch.harness.search;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.audit.Kind;
import io.ledgerwatch.audit.capture.Piece;
import io.ledgerwatch.audit.exhibit.Exhibit;
import io.ledgerwatch.audit.exhibit.Exhibit.Change;
import io.ledgerwatch.audit.exhibit.PlacementExhibit;
import io.ledgerwatch.audit.exhibit.PlacementExhibit.Shown;
import io.ledgerwatch.audit.exhibit.PlacementExhibit.Write;
import io.ledgerwatch.audit.judge.Judge;
import io.ledgerwatch.audit.search.RowSearch;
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
 * A copy with a gap may show a transfer late, and nothing has missed it there before. The others
 * then seem to lack it, so their slots are read back across the gap.
 *
 * @param start the heartbeat before the window that is searched
 */
record EarlierReceipts(Loop loop, Auditors auditors, Judge judge, Windows windows, Window start) {
  private static final Duration LIMIT = Duration.ofSeconds(3);

  CompletableFuture<List<Exhibit>> add(List<Exhibit> exhibits) {
    return Placements.each(exhibits, this::add);
  }

  private CompletableFuture<Exhibit> add(PlacementExhibit placement) {
    List<Shown> showing =
        placement.copies().stream().filter(shown -> !shown.receipts().isEmpty()).toList();
    if (showing.isEmpty()
        || judge.anomalies(placement).stream().anyMatch(one -> one.kind() != Kind.MISSING_COMMIT)
        || placement.copies().stream().anyMatch(shown -> !start.readOn().contains(shown.copy()))
        || !showing.stream().allMatch(this::hadAGap)) {
      return completedFuture(placement);
    }
    Change slot = showing.get(0).receipts().get(0).slot();
    List<String> lacking =
        placement.copies().stream()
            .filter(shown -> shown.receipts().isEmpty())
            .map(Shown::copy)
            .toList();
    return auditors
        .patience()
        .some(loop, LIMIT, lacking, copy -> find(copy, slot))
        .thenApply(found -> place(placement, found));
  }

  private boolean hadAGap(Shown shown) {
    return windows.between(windows.verified(), start, shown.copy()).isGap();
  }

  private CompletableFuture<Optional<Change>> find(String copy, Change slot) {
    KeyRange key = KeyRange.single(slot.key());
    return auditors
        .read(Piece.history(copy, key, windows.verified().own(copy), start.own(copy)))
        .thenApply(
            capture ->
                RowSearch.changes(capture).stream()
                    .filter(change -> Objects.equals(change.after(), slot.after()))
                    .findFirst());
  }

  /** The copies that have it early and those that have it late differ by the window's start. */
  private PlacementExhibit place(PlacementExhibit placement, Map<String, Optional<Change>> found) {
    return found.entrySet().stream()
        .filter(one -> auditors.layout().hasMembersPositions(one.getKey()))
        .flatMap(one -> one.getValue().stream())
        .findFirst()
        .map(
            first ->
                new PlacementExhibit(
                    placement.id(),
                    placement.logged(),
                    placement.copies().stream()
                        .map(shown -> place(shown, first.own(), found))
                        .toList()))
        .orElse(placement);
  }

  private Shown place(Shown shown, long position, Map<String, Optional<Change>> found) {
    List<Write> writes =
        found
            .getOrDefault(shown.copy(), Optional.empty())
            .map(List::of)
            .orElseGet(() -> shown.receipts().stream().map(Write::slot).toList())
            .stream()
            .map(slot -> new Write(position, position, slot))
            .toList();
    return new Shown(shown.copy(), shown.numbered(), start.own(shown.copy()), writes, shown.rows());
  }
}
