package io.ledgerwatch.harness.search;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.audit.capture.Piece;
import io.ledgerwatch.audit.exhibit.Exhibit;
import io.ledgerwatch.audit.exhibit.Exhibit.Change;
import io.ledgerwatch.audit.exhibit.StepExhibit;
import io.ledgerwatch.audit.judge.Text;
import io.ledgerwatch.audit.search.RowSearch;
import io.ledgerwatch.harness.Futures;
import io.ledgerwatch.harness.capture.Auditors;
import io.ledgerwatch.wire.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Reads a commit again on the copies that did not show it wrong. Damage at rest changes what old
 * reads give, so a history that was worked out from them before the damage clears no copy.
 *
 * @param window the window on each copy whose history is worked out from reads
 * @param unanswered is run if a copy does not answer, so that the search is made again
 */
record PeerSteps(Loop loop, Auditors auditors, List<Piece> window, Runnable unanswered) {
  private static final Duration LIMIT = Duration.ofMillis(1500);

  /** Adds each step for every other copy that now shows just the same. */
  CompletableFuture<List<Exhibit>> add(List<Exhibit> exhibits) {
    List<StepExhibit> steps =
        exhibits.stream()
            .filter(StepExhibit.class::isInstance)
            .map(StepExhibit.class::cast)
            .filter(step -> step.grain() == StepExhibit.Grain.READS)
            // One that no member has placed yet has only its own copy's number.
            .filter(step -> step.position() == step.commit())
            .toList();
    List<CompletableFuture<List<StepExhibit>>> asked = new ArrayList<>();
    for (Piece peer : window) {
      for (StepExhibit step : steps) {
        if (steps.stream()
            .noneMatch(its -> its.copy().equals(peer.copy()) && its.commit() == step.commit())) {
          asked.add(
              auditors.patience().within(loop, LIMIT, find(step, peer)).thenApply(this::orNone));
        }
      }
    }
    return Futures.all(asked)
        .thenApply(
            found ->
                Stream.concat(exhibits.stream(), found.stream().flatMap(List::stream)).toList());
  }

  private List<StepExhibit> orNone(Optional<List<StepExhibit>> answer) {
    if (answer.isEmpty()) {
      unanswered.run();
    }
    return answer.orElse(List.of());
  }

  /** A receipt of the step gives its position on the other copy. */
  private CompletableFuture<List<StepExhibit>> find(StepExhibit step, Piece peer) {
    Change receipt =
        step.changes().stream().filter(row -> Text.isSlot(row.key())).findFirst().orElse(null);
    if (receipt == null) {
      return completedFuture(List.of());
    }
    return changes(peer.within(KeyRange.single(receipt.key())))
        .thenCompose(
            turns ->
                turns.stream()
                    .filter(turn -> Objects.equals(turn.after(), receipt.after()))
                    .findFirst()
                    .map(turn -> ifShown(moved(step, peer.copy(), turn.own()), turn.own()))
                    .orElseGet(() -> completedFuture(List.of())));
  }

  /** Working out a commit takes two scans of the slots, so its wrong rows are looked at first. */
  private CompletableFuture<List<StepExhibit>> ifShown(StepExhibit step, long own) {
    return Futures.all(step.keys().stream().map(key -> shows(step, key, own)).toList())
        .thenCompose(
            rows ->
                rows.contains(false)
                    ? completedFuture(List.<Change>of())
                    : changes(Piece.history(step.copy(), KeyRange.ALL, own - 1, own)))
        .thenApply(
            all ->
                all.containsAll(step.changes())
                    ? List.of(with(step, step.copy(), all))
                    : List.of());
  }

  private CompletableFuture<Boolean> shows(StepExhibit step, long key, long own) {
    return Futures.all(
            Stream.of(own - 1, own)
                .map(at -> auditors.read(Piece.snapshot(step.copy(), KeyRange.single(key), at)))
                .toList())
        .thenApply(
            reads -> {
              String before = RowSearch.values(reads.get(0)).get(key);
              String after = RowSearch.values(reads.get(1)).get(key);
              return Objects.equals(before, after)
                  || step.changes().contains(new Change(own, key, before, after));
            });
  }

  private CompletableFuture<List<Change>> changes(Piece piece) {
    return auditors.read(piece).thenApply(RowSearch::changes);
  }

  private static StepExhibit moved(StepExhibit step, String copy, long own) {
    return with(
        step,
        copy,
        step.changes().stream()
            .map(row -> new Change(own, row.key(), row.before(), row.after()))
            .toList());
  }

  private static StepExhibit with(StepExhibit step, String copy, List<Change> changes) {
    return new StepExhibit(
        copy,
        step.grain(),
        step.position(),
        step.commit(),
        step.keys(),
        changes,
        step.peers().stream().filter(peer -> !peer.copy().equals(copy)).toList(),
        step.logged());
  }
}
