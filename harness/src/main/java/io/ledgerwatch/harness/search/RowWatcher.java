package io.ledgerwatch.harness.search;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Kind;
import io.ledgerwatch.audit.capture.Capture;
import io.ledgerwatch.audit.capture.Piece;
import io.ledgerwatch.audit.exhibit.RowExhibit;
import io.ledgerwatch.audit.exhibit.RowExhibit.Observation;
import io.ledgerwatch.audit.exhibit.RowExhibit.Source;
import io.ledgerwatch.audit.search.RowSearch;
import io.ledgerwatch.harness.Futures;
import io.ledgerwatch.harness.capture.Auditors;
import io.ledgerwatch.harness.check.Windows;
import io.ledgerwatch.harness.facts.FactKeeper;
import io.ledgerwatch.wire.Loop;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Sees what becomes of a row that a snapshot had wrong, which tells a wrong read from damage. */
record RowWatcher(Loop loop, Auditors auditors, Windows windows, Reader reader, FactKeeper keeper) {
  private static final Duration LOOK_LIMIT = Duration.ofSeconds(3);

  /** A wrong value that lasts this long is called stored. */
  static final Duration LASTING = Duration.ofMillis(2500);

  /** The later read is tried this often while the copy is out of reach. */
  private static final int LATER_LOOKS = 3;

  /** Reads copies at their own positions. Its answers come on the loop. */
  interface Reader {
    CompletableFuture<Long> newest(String copy);

    CompletableFuture<Capture> read(Piece piece);

    RowSearch.Scale scale(String copy);
  }

  /** Reads the copies as the audit does. */
  record Audited(Auditors auditors, Windows windows) implements Reader {
    @Override
    public CompletableFuture<Long> newest(String copy) {
      return auditors.newest(copy);
    }

    @Override
    public CompletableFuture<Capture> read(Piece piece) {
      return auditors.read(piece);
    }

    @Override
    public RowSearch.Scale scale(String copy) {
      return windows.scale(copy);
    }
  }

  RowWatcher(Loop loop, Auditors auditors, Windows windows, FactKeeper keeper) {
    this(loop, auditors, windows, new Audited(auditors, windows), keeper);
  }

  /** What is known of a row up to one of its copy's own positions. */
  private record Seen(RowExhibit row, long own) {}

  /** Hands over the row after each look, so that nothing is lost if this node is. */
  CompletableFuture<Void> watch(RowExhibit row, long own, Consumer<RowExhibit> file) {
    boolean placed =
        auditors.layout().kind(row.copy()).oldReads() && windows.isPlaced(row.copy(), own);
    return follow(
        row,
        own,
        placed
            ? file
            : seen ->
                file.accept(
                    new RowExhibit(
                        seen.copy(), seen.key(), seen.observations(), Finding.UNBOUNDED)));
  }

  private CompletableFuture<Void> follow(RowExhibit row, long own, Consumer<RowExhibit> file) {
    if (!isOpen(row)) {
      file.accept(row);
      return CompletableFuture.completedFuture(null);
    }
    // An earlier leader may have begun the wait.
    boolean waited = keeper.hasKnownFor(LASTING, row);
    return look(new Seen(row, own), waited ? Source.LATER_READ : Source.READ)
        .thenCompose(
            first -> {
              file.accept(first.row);
              return isOpen(first.row)
                  ? lookLater(first, LATER_LOOKS).thenAccept(last -> file.accept(last.row))
                  : CompletableFuture.completedFuture(null);
            });
  }

  private CompletableFuture<Seen> lookLater(Seen first, int tries) {
    return Futures.after(loop, LASTING)
        .thenCompose(due -> look(first, Source.LATER_READ))
        .thenCompose(
            last ->
                last.equals(first) && tries > 1
                    ? lookLater(first, tries - 1)
                    : CompletableFuture.completedFuture(last));
  }

  /** Whether the row would count as damaged if a later read gave its last value again. */
  boolean isOpen(RowExhibit row) {
    Observation last = row.observations().get(row.observations().size() - 1);
    Observation again =
        new Observation(
            Source.LATER_READ, last.copy(), last.position(), last.exact(), last.value());
    return isWrongRead(row) && !isWrongRead(row.with(List.of(again)));
  }

  private boolean isWrongRead(RowExhibit row) {
    return keeper.judge().anomalies(row).stream()
        .anyMatch(anomaly -> anomaly.kind() == Kind.WRONG_READ);
  }

  private CompletableFuture<Seen> look(Seen seen, Source source) {
    String copy = seen.row.copy();
    long key = seen.row.key();
    CompletableFuture<Seen> longer =
        reader
            .newest(copy)
            .thenApply(newest -> Math.max(seen.own, newest))
            .thenCompose(
                own ->
                    reader
                        .read(Piece.history(copy, KeyRange.single(key), seen.own, own))
                        .thenCombine(
                            reader.read(Piece.snapshot(copy, KeyRange.single(key), own)),
                            (history, read) -> {
                              RowSearch.Scale scale = reader.scale(copy);
                              Observation now =
                                  scale.observe(source, own, RowSearch.values(read).get(key));
                              return new Seen(
                                  RowSearch.extend(
                                      keeper.judge(),
                                      seen.row,
                                      scale.observe(RowSearch.changes(history)),
                                      now),
                                  own);
                            }));
    return auditors
        .patience()
        .within(loop, LOOK_LIMIT, longer)
        .thenApply(some -> some.orElse(seen));
  }
}
