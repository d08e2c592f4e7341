package io.ledgerwatch.harness.search;

import io.ledgerwatch.audit.exhibit.RowExhibit;
import io.ledgerwatch.audit.exhibit.RowExhibit.Observation;
import io.ledgerwatch.audit.exhibit.RowExhibit.Source;
import io.ledgerwatch.audit.judge.Filing;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * A wrong row that was filed before its later read. The search that filed it may have ended with
 * its leader, and the next leader may lack the earlier rows with which to find the account again.
 */
final class OpenRow implements Rereads.Claim {
  private final RowWatcher watcher;
  private final Filing filing;
  private final RowExhibit row;
  private final Observation last;
  private final long since;
  private boolean watched;

  OpenRow(RowWatcher watcher, Filing filing) {
    this.watcher = watcher;
    this.filing = filing;
    row = (RowExhibit) filing.exhibit();
    last = row.observations().get(row.observations().size() - 1);
    since = watcher.loop().nanoTime();
  }

  @Override
  public boolean isInDoubt() {
    return !watched;
  }

  @Override
  public CompletableFuture<?> ask() {
    boolean due = !watched && watcher.loop().nanoTime() - since > RowWatcher.LASTING.toNanos();
    return ownPosition()
        .filter(any -> due)
        .map(own -> watcher.watch(row, own, this::file).thenRun(() -> watched = true))
        .orElse(CompletableFuture.completedFuture(null));
  }

  /** That of the last read, or else of a heartbeat that came before it. */
  private Optional<Long> ownPosition() {
    return last.exact()
        ? Optional.of(last.position())
        : watcher.reader().scale(row.copy()).heartbeats().entrySet().stream()
            .takeWhile(heartbeat -> heartbeat.getValue() < last.position())
            .map(Map.Entry::getKey)
            .reduce((earlier, later) -> later);
  }

  /** After an earlier heartbeat, a change may be one that the row has already, so none counts. */
  private void file(RowExhibit seen) {
    if (last.exact() || changes(seen).equals(changes(row))) {
      watcher
          .keeper()
          .file(
              List.of(row.readBy() == null ? seen : seen.boundedBy(row.readBy())),
              filing.check(),
              filing.reportedAt(),
              filing.steps());
    }
  }

  private static List<Observation> changes(RowExhibit row) {
    return row.observations().stream()
        .filter(one -> one.source() == Source.BEFORE || one.source() == Source.AFTER)
        .toList();
  }
}
