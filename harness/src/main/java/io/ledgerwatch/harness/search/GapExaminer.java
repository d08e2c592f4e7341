package io.ledgerwatch.harness.search;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.audit.capture.Piece;
import io.ledgerwatch.audit.exhibit.Exhibit.Change;
import io.ledgerwatch.audit.exhibit.RowExhibit;
import io.ledgerwatch.audit.exhibit.RowExhibit.Observation;
import io.ledgerwatch.audit.exhibit.RowExhibit.Source;
import io.ledgerwatch.audit.search.RowSearch;
import io.ledgerwatch.harness.capture.Auditors;
import io.ledgerwatch.harness.check.Window;
import io.ledgerwatch.harness.check.Windows;
import io.ledgerwatch.wire.Loop;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Explains a wrong row on a copy that has a gap in its history, from a sound copy's history of the
 * same stretch. The row may have gone wrong anywhere in the gap, so it gets bounds and no commit:
 * even if it lacks just its last commit, the copy may have skipped earlier commits of other rows.
 * {@link VanishedTransfers} then looks for the first transfer that the copy lacks.
 *
 * @param start the copy's last snapshot before the gap
 * @param end the snapshot that has the wrong row
 */
record GapExaminer(
    Loop loop, Auditors auditors, Windows windows, Window start, Window end, String sound) {
  private static final Duration LIMIT = Duration.ofSeconds(3);

  /** Replaces the row's first observation, which is the sound copy's value at the end. */
  CompletableFuture<RowExhibit> explain(RowExhibit row) {
    String right = row.observations().get(0).value();
    return lastChange(row.key())
        .thenApply(last -> last.filter(change -> Objects.equals(change.after(), right)))
        .thenApply(last -> windows.scale(sound).observe(last.stream().toList()))
        .thenApply(
            change ->
                new RowExhibit(
                    row.copy(),
                    row.key(),
                    Stream.concat(
                            knownBefore(row.copy(), right, change).stream(),
                            row.observations().stream().skip(1))
                        .toList()));
  }

  /**
   * @param lastChange the sound copy's row before and after its last commit, or nothing
   */
  private List<Observation> knownBefore(
      String copy, @Nullable String right, List<Observation> lastChange) {
    long checkedAt = windows.position(start);
    if (windows.between(start, end, copy).isGap()) {
      long rightAt =
          lastChange.isEmpty() ? checkedAt : Math.min(checkedAt, lastChange.get(1).position() - 1);
      return List.of(new Observation(Source.ACROSS_A_GAP, sound, rightAt, true, right));
    }
    return lastChange.isEmpty()
        ? List.of(new Observation(Source.CHECKED, sound, checkedAt, true, right))
        : lastChange;
  }

  /**
   * A crash can take back commits from before the last snapshot, so it first tries from earlier.
   */
  private CompletableFuture<Optional<Change>> lastChange(long key) {
    // A history that is worked out from reads puts every sound change at the end of the stretch.
    if (!auditors.layout().members().contains(sound)
        || !auditors.layout().listsCommits(sound)
        || (!start.readOn().contains(sound) && !start.snapshots().containsKey(sound))) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    long after = start.own(sound);
    return changes(key, Math.max(0, after - (end.own(sound) - after)))
        .thenCompose(
            wide ->
                wide.isPresent() ? CompletableFuture.completedFuture(wide) : changes(key, after))
        .thenApply(found -> found.stream().flatMap(List::stream).reduce((one, later) -> later));
  }

  private CompletableFuture<Optional<List<Change>>> changes(long key, long after) {
    Piece piece = Piece.history(sound, KeyRange.single(key), after, end.own(sound));
    return auditors
        .patience()
        .within(loop, LIMIT, auditors.read(piece).thenApply(RowSearch::changes));
  }
}
