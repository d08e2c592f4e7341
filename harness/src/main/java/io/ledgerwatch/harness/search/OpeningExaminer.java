package io.ledgerwatch.harness.search;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.audit.Tally;
import io.ledgerwatch.audit.capture.Capture;
import io.ledgerwatch.audit.capture.Piece;
import io.ledgerwatch.audit.capture.Tallier;
import io.ledgerwatch.audit.exhibit.RowExhibit;
import io.ledgerwatch.audit.judge.Judge;
import io.ledgerwatch.audit.search.RowSearch;
import io.ledgerwatch.harness.Futures;
import io.ledgerwatch.harness.capture.Auditors;
import io.ledgerwatch.wire.Loop;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Turns an opening snapshot that failed its check into exhibits. */
public final class OpeningExaminer {
  private static final Duration LIMIT = Duration.ofSeconds(10);

  private OpeningExaminer() {}

  /**
   * The first wrong rows of one copy's pieces, each with a second read. Sound pieces are passed by
   * their tallies.
   */
  public static CompletableFuture<List<RowExhibit>> examine(
      Loop loop, Auditors auditors, Judge judge, List<Piece> pieces, long position, int most) {
    if (pieces.isEmpty()) {
      return CompletableFuture.completedFuture(List.of());
    }
    Piece piece = pieces.get(0);
    Tally right = Tallier.opening(judge.setting().bank(), piece.range()).rows();
    RowSearch.Scale scale =
        new RowSearch.Scale(piece.copy(), false, new TreeMap<>(Map.of(piece.through(), position)));
    return auditors
        .patience()
        .within(
            loop,
            LIMIT,
            auditors
                .parts(List.of(piece), piece.range(), new long[] {piece.range().from()})
                .thenCompose(
                    sum ->
                        sum.get(0).equals(right)
                            ? CompletableFuture.completedFuture(Optional.<Capture>empty())
                            : auditors
                                .captured(List.of(piece), piece.range())
                                .thenApply(Optional::of)))
        .thenApply(
            capture ->
                capture
                    .flatMap(wrong -> wrong)
                    .map(rows -> RowSearch.wrongAtOpening(judge, scale, piece, rows, most))
                    .orElse(List.of()))
        .thenCompose(
            rows ->
                rows.isEmpty()
                    ? examine(
                        loop, auditors, judge, pieces.subList(1, pieces.size()), position, most)
                    : Futures.all(
                        rows.stream()
                            .map(row -> readAgain(loop, auditors, scale, piece, row))
                            .toList()));
  }

  private static CompletableFuture<RowExhibit> readAgain(
      Loop loop, Auditors auditors, RowSearch.Scale scale, Piece piece, RowExhibit row) {
    return auditors
        .patience()
        .within(loop, LIMIT, auditors.read(piece.within(KeyRange.single(row.key()))))
        .thenApply(
            again ->
                again
                    .map(
                        rows ->
                            row.with(
                                List.of(
                                    scale.observe(
                                        RowExhibit.Source.READ,
                                        piece.through(),
                                        RowSearch.values(rows).get(row.key())))))
                    .orElse(row));
  }
}
