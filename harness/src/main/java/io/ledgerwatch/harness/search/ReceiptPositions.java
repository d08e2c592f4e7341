package io.ledgerwatch.harness.search;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.capture.Capture;
import io.ledgerwatch.audit.capture.Layout;
import io.ledgerwatch.audit.capture.Piece;
import io.ledgerwatch.audit.exhibit.Exhibit;
import io.ledgerwatch.audit.exhibit.PlacementExhibit;
import io.ledgerwatch.audit.exhibit.PlacementExhibit.Shown;
import io.ledgerwatch.audit.exhibit.PlacementExhibit.Write;
import io.ledgerwatch.audit.search.CapturedHistory;
import io.ledgerwatch.audit.search.RowSearch;
import io.ledgerwatch.audit.search.WindowSearch;
import io.ledgerwatch.harness.capture.Auditors;
import io.ledgerwatch.harness.check.Window;
import io.ledgerwatch.wire.Loop;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A history that is worked out from reads has a sound commit at the end of its window. Before such
 * a commit is named, its slot is asked for alone, which gives its true position.
 *
 * @param after the members' position at which the window begins
 * @param unanswered is run if a copy does not answer, so that the search can be made again
 */
record ReceiptPositions(
    Loop loop,
    Auditors auditors,
    ToLongFunction<String> start,
    long after,
    Window end,
    Runnable unanswered) {
  private static final Duration LIMIT = Duration.ofSeconds(5);

  /** What the members answer in time of the slots that place a search's steps. On any thread. */
  CompletableFuture<CapturedHistory> ofSteps(WindowSearch search) {
    List<Long> slots = search.slotsToPlace();
    CompletableFuture<Map<Long, Capture>> answers =
        slots.isEmpty()
            ? CompletableFuture.completedFuture(Map.of())
            : CompletableFuture.completedFuture(search.members().orElseThrow().copy())
                .thenComposeAsync(copy -> ask(slots, slot -> slotHistory(copy, slot)), loop);
    return answers.thenApply(
        all ->
            new CapturedHistory(
                new Capture(
                    List.of(),
                    all.values().stream().flatMap(one -> one.changes().stream()).toList())));
  }

  CompletableFuture<List<Exhibit>> refine(List<Exhibit> exhibits) {
    return Placements.each(exhibits, this::refine);
  }

  private CompletableFuture<Exhibit> refine(PlacementExhibit placement) {
    Layout layout = auditors.layout();
    List<Shown> inexact =
        placement.copies().stream()
            .filter(shown -> !layout.listsCommits(shown.copy()))
            .filter(shown -> layout.hasMembersPositions(shown.copy()) || !isPlaced(shown))
            .filter(shown -> !shown.receipts().isEmpty() && end.readOn().contains(shown.copy()))
            .toList();
    return ask(inexact, this::slotHistory)
        .thenApply(
            answers ->
                new PlacementExhibit(
                    placement.id(),
                    placement.logged(),
                    placement.copies().stream()
                        .map(shown -> refine(placement, shown, answers))
                        .toList()))
        .thenCompose(this::withOwnPositions);
  }

  /** If the member whose positions count gave none, the other members are asked for their own. */
  private CompletableFuture<Exhibit> withOwnPositions(PlacementExhibit placement) {
    Layout layout = auditors.layout();
    List<Shown> others =
        placement.copies().stream()
            .filter(
                shown ->
                    layout.members().contains(shown.copy())
                        && !layout.hasMembersPositions(shown.copy())
                        && end.readOn().contains(shown.copy()))
            .filter(
                shown -> shown.receipts().size() == 1 && shown.receipts().get(0).after() != null)
            .toList();
    return ask(others, this::slotHistory)
        .thenApply(
            answers ->
                new PlacementExhibit(
                    placement.id(),
                    placement.logged(),
                    placement.copies().stream()
                        .map(shown -> withOwnPosition(shown, answers.get(shown)))
                        .toList()));
  }

  private static Shown withOwnPosition(Shown shown, @Nullable Capture answer) {
    if (answer == null) {
      return shown;
    }
    Write write = shown.receipts().get(0);
    Long own =
        RowSearch.changes(answer).stream()
            .filter(change -> Objects.equals(change.after(), write.slot().after()))
            .map(Exhibit.Change::own)
            .findFirst()
            .orElse(null);
    Write placed = new Write(write.position(), write.commit(), write.slot(), write.after(), own);
    return new Shown(
        shown.copy(), shown.numbered(), shown.heartbeatAt(), List.of(placed), shown.rows());
  }

  private <K> CompletableFuture<Map<K, Capture>> ask(
      List<K> keys, Function<K, CompletableFuture<Capture>> question) {
    return auditors
        .patience()
        .some(loop, LIMIT, keys, question)
        .thenApply(
            answers -> {
              if (answers.size() < keys.size()) {
                unanswered.run();
              }
              return answers;
            });
  }

  private static boolean isPlaced(Shown shown) {
    return shown.receipts().stream().allMatch(write -> write.position() == write.commit());
  }

  private CompletableFuture<Capture> slotHistory(Shown shown) {
    return slotHistory(shown.copy(), shown.receipts().get(0).slot().key());
  }

  private CompletableFuture<Capture> slotHistory(String copy, long slot) {
    return auditors.read(
        Piece.history(copy, KeyRange.single(slot), start.applyAsLong(copy), end.own(copy)));
  }

  /** A copy with positions of its own takes those of a member, if one shows the transfer. */
  private Shown refine(PlacementExhibit placement, Shown shown, Map<Shown, Capture> answers) {
    if (auditors.layout().listsCommits(shown.copy())) {
      return shown;
    }
    Layout layout = auditors.layout();
    boolean byItself = !layout.hasMembersPositions(shown.copy()) && !isPlaced(shown);
    Stream<Capture> ofMembers =
        answers.entrySet().stream()
            .filter(answer -> !byItself && layout.hasMembersPositions(answer.getKey().copy()))
            .map(Map.Entry::getValue);
    List<Exhibit.Change> exact =
        Stream.concat(Stream.ofNullable(answers.get(shown)), ofMembers)
            .flatMap(answer -> RowSearch.changes(answer).stream())
            .toList();
    List<Write> writes =
        shown.receipts().stream()
            .map(
                write ->
                    exact.stream()
                        .filter(change -> Objects.equals(change.after(), write.slot().after()))
                        .findFirst()
                        .map(
                            change ->
                                new Write(
                                    byItself ? write.position() : change.own(),
                                    change.own(),
                                    write.slot()))
                        .orElseGet(() -> unplaced(write, placement.logged())))
            .toList();
    return new Shown(shown.copy(), shown.numbered(), shown.heartbeatAt(), writes, shown.rows());
  }

  /** Unless a reply has placed it, a write that no answer has may lie anywhere in the window. */
  private Write unplaced(Write write, @Nullable Transfer logged) {
    return logged != null && logged.version() == write.commit()
        ? write
        : new Write(write.position(), write.commit(), write.slot(), after);
  }
}
