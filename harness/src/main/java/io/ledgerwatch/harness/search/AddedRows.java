package io.ledgerwatch.harness.search;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.audit.capture.Piece;
import io.ledgerwatch.audit.exhibit.Exhibit;
import io.ledgerwatch.audit.exhibit.RowExhibit;
import io.ledgerwatch.audit.exhibit.StepExhibit;
import io.ledgerwatch.audit.judge.Setting;
import io.ledgerwatch.audit.search.RowSearch;
import io.ledgerwatch.harness.capture.Auditors;
import io.ledgerwatch.harness.check.Windows;
import io.ledgerwatch.wire.Loop;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Finds the commit that added a row beyond the bank's accounts, on a store with no history. No
 * receipt names such a row, so no change that is worked out has it, but old reads show since when
 * it is there.
 */
record AddedRows(Loop loop, Auditors auditors, Windows windows, Setting setting) {
  private static final Duration LIMIT = Duration.ofSeconds(5);

  /** The step that added a wrong row; empty for any other row, and if no read places it. */
  CompletableFuture<Optional<Exhibit>> place(RowExhibit row) {
    String value = row.observations().get(row.observations().size() - 1).value();
    if (setting.listsCommits() || setting.bank().has(row.key()) || value == null) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    String copy = row.copy();
    boolean placesItself =
        auditors.layout().hasMembersPositions(copy) && !setting.borrowers().contains(copy);
    String witness = placesItself ? copy : auditors.layout().members().get(0);
    long from = windows.verified().own(witness);
    // The search begins just outside the stretch, so that both sides of the commit are read.
    CompletableFuture<Optional<Long>> found =
        auditors
            .newest(witness)
            .thenCompose(
                newest ->
                    firstWith(witness, row.key(), value, from - 1, newest + 1)
                        .thenApply(
                            first -> Optional.of(first).filter(at -> at > from && at <= newest)));
    return auditors
        .patience()
        .within(loop, LIMIT, found)
        .thenApply(answer -> answer.flatMap(first -> first).map(at -> step(row, value, at)));
  }

  private CompletableFuture<Long> firstWith(
      String copy, long key, String value, long without, long with) {
    if (with - without <= 1) {
      return CompletableFuture.completedFuture(with);
    }
    long middle = without + (with - without) / 2;
    return auditors
        .read(Piece.snapshot(copy, KeyRange.single(key), middle))
        .thenComposeAsync(
            read ->
                value.equals(RowSearch.values(read).get(key))
                    ? firstWith(copy, key, value, without, middle)
                    : firstWith(copy, key, value, middle, with),
            loop);
  }

  private static Exhibit step(RowExhibit row, String value, long at) {
    List<Exhibit.Change> added = List.of(new Exhibit.Change(at, row.key(), null, value));
    return new StepExhibit(
        row.copy(),
        StepExhibit.Grain.READS,
        at,
        at,
        List.of(row.key()),
        added,
        List.of(),
        List.of());
  }
}
