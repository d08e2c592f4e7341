package io.ledgerwatch.harness.search;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.audit.Check;
import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.audit.capture.Capture;
import io.ledgerwatch.audit.exhibit.Exhibit;
import io.ledgerwatch.audit.exhibit.PlacementExhibit;
import io.ledgerwatch.audit.exhibit.RowExhibit;
import io.ledgerwatch.audit.exhibit.StepExhibit;
import io.ledgerwatch.audit.search.CapturedHistory;
import io.ledgerwatch.audit.search.RowSearch;
import io.ledgerwatch.audit.search.WindowSearch;
import io.ledgerwatch.harness.Futures;
import io.ledgerwatch.harness.capture.Auditors;
import io.ledgerwatch.harness.check.TalliedRead;
import io.ledgerwatch.harness.check.Window;
import io.ledgerwatch.harness.check.Windows;
import io.ledgerwatch.harness.loss.CopySource;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Turns a difference that a {@link SpareReading} has found into exhibits. */
final class SpareExaminer {
  private static final Duration LIMIT = Duration.ofSeconds(20);
  private static final int MAX_ROWS = 4;

  private final CopySource source;
  private final Auditors auditors;
  private final Windows windows;
  private final String borrower;
  private final LentReader reader;
  private final String lender;
  private final Instant seenAt;

  SpareExaminer(CopySource source, String borrower, LentReader reader) {
    this.source = source;
    this.borrower = borrower;
    this.reader = reader;
    auditors = source.auditors();
    windows = source.audit().windows();
    lender = reader.lender();
    seenAt = source.keeper().now();
  }

  /** Files the transfers that the borrower lacks, or has otherwise. */
  CompletableFuture<Void> changes(Window start, Window end, Capture own) {
    long after = windows.position(start);
    ReceiptPositions positions =
        new ReceiptPositions(
            source.audit().scope(), auditors, copy -> start.own(lender), after, end, () -> {});
    CompletableFuture<List<Exhibit>> found =
        auditors
            .captured(windows.between(start, end, lender).pieces(), KeyRange.ALL)
            .thenApplyAsync(
                theirs ->
                    new WindowSearch(
                        source.bank(),
                        List.of(side(lender, theirs, end), side(borrower, own, end)),
                        after,
                        List.of(),
                        Set.of()),
                source.slowWork())
            .thenCompose(
                search ->
                    source
                        .ledger()
                        .transfers(TransferId.byStream(search.involved()))
                        .thenApply(
                            logged -> search.exhibits(logged, new CapturedHistory(new Capture()))))
            .thenComposeAsync(positions::refine, source.audit().scope());
    return inTime(found)
        .thenAccept(all -> file(all.stream().filter(this::isAWrongTransfer).toList(), "changes"));
  }

  /** Files the rows of a snapshot that do not follow from an earlier one that was right. */
  CompletableFuture<?> rows(Window right, Window end, KeyRange range, Capture own) {
    TalliedRead history = windows.between(right, end, lender);
    if (history.isGap() || right.ordinal() < windows.verified().ordinal()) {
      return completedFuture(null);
    }
    String witness = right.snapshots().containsKey(lender) ? lender : borrower;
    TalliedRead base = right.snapshots().get(witness);
    if (base == null) {
      return completedFuture(null);
    }
    long position = windows.position(right);
    RowSearch.Scale scale = reader.scale(borrower);
    long through = end.own(lender);
    CompletableFuture<List<RowExhibit>> found =
        auditors
            .captured(base.pieces(), range)
            .thenCombineAsync(
                auditors.captured(history.pieces(), range),
                (was, changes) ->
                    RowSearch.wrongRows(
                        source.keeper().judge(),
                        scale,
                        new RowSearch.Base(witness, position, was),
                        changes,
                        own,
                        through,
                        MAX_ROWS),
                source.slowWork());
    RowWatcher watcher =
        new RowWatcher(source.audit().scope(), auditors, windows, reader, source.keeper());
    return inTime(found)
        .thenCompose(
            rows ->
                Futures.all(
                    rows.stream()
                        .map(
                            row ->
                                watcher.watch(
                                    row,
                                    through,
                                    seen -> file(List.of(seen.lentBy(lender)), "rows")))
                        .toList()));
  }

  private WindowSearch.Side side(String copy, Capture changes, Window end) {
    return new WindowSearch.Side(
        copy,
        new CapturedHistory(changes),
        auditors.layout().listsCommits(lender)
            ? StepExhibit.Grain.POSITION
            : StepExhibit.Grain.READS,
        auditors.layout().hasMembersPositions(lender),
        false,
        copy.equals(borrower),
        end.own(lender),
        List.of());
  }

  private boolean isAWrongTransfer(Exhibit exhibit) {
    return exhibit instanceof PlacementExhibit
        && source.keeper().judge().anomalies(exhibit).stream()
            .allMatch(anomaly -> anomaly.copies().equals(List.of(borrower)));
  }

  private void file(List<? extends Exhibit> exhibits, String what) {
    String step =
        "Held the %s of %s against those of %s, as its usual lender was away or at fault."
            .formatted(what, borrower, lender);
    source.keeper().file(exhibits, Check.AGREEMENT, seenAt, List.of(step));
  }

  private <T> CompletableFuture<List<T>> inTime(CompletableFuture<List<T>> found) {
    return auditors
        .patience()
        .within(source.audit().scope(), LIMIT, found)
        .thenApply(some -> some.orElse(List.of()));
  }
}
