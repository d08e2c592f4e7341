package io.ledgerwatch.harness.search;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.audit.capture.Layout;
import io.ledgerwatch.audit.capture.Piece;
import io.ledgerwatch.audit.judge.Exhibit;
import io.ledgerwatch.audit.judge.Exhibit.Change;
import io.ledgerwatch.audit.judge.Exhibit.Placement;
import io.ledgerwatch.audit.judge.Exhibit.Shown;
import io.ledgerwatch.audit.search.RowSearch;
import io.ledgerwatch.audit.search.WindowSearch;
import io.ledgerwatch.harness.Futures;
import io.ledgerwatch.harness.capture.Auditors;
import io.ledgerwatch.wire.Loop;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * Reads what a copy held where it lacks a transfer. A member that tests conditions by itself, as
 * etcd's do, refuses the transfer if those rows were wrong already, and the cause is then earlier.
 */
record HeldRows(
    Loop loop,
    Auditors auditors,
    Executor slowWork,
    WindowSearch search,
    ToLongFunction<String> start) {
  private static final Duration LIMIT = Duration.ofMillis(1500);

  CompletableFuture<List<Exhibit>> add(List<Exhibit> exhibits) {
    return Placements.each(exhibits, this::add);
  }

  private CompletableFuture<Exhibit> add(Placement placement) {
    List<Long> keys =
        placement.copies().stream()
            .flatMap(
                shown ->
                    Stream.concat(
                        shown.rows().stream(), shown.receipts().stream().map(Exhibit.Write::slot)))
            .map(Change::key)
            .distinct()
            .toList();
    return Futures.all(placement.copies().stream().map(one -> add(placement, one, keys)).toList())
        .thenApply(copies -> new Placement(placement.id(), placement.logged(), copies));
  }

  private CompletableFuture<Shown> add(Placement placement, Shown shown, List<Long> keys) {
    Layout layout = auditors.layout();
    String copy = shown.copy();
    if (keys.isEmpty()
        || !shown.receipts().isEmpty()
        || !layout.isNumbered(copy)
        || !layout.kind(copy).oldReads()) {
      return completedFuture(shown);
    }
    return CompletableFuture.supplyAsync(() -> search.preceding(placement.id(), copy), slowWork)
        .thenApply(own -> Math.max(own, start.applyAsLong(copy)))
        .thenComposeAsync(
            own -> auditors.patience().some(loop, LIMIT, keys, key -> read(copy, key, own)), loop)
        .thenApply(
            rows ->
                new Shown(copy, true, shown.heartbeatAt(), List.of(), List.copyOf(rows.values())));
  }

  private CompletableFuture<Change> read(String copy, long key, long own) {
    return auditors
        .read(Piece.snapshot(copy, KeyRange.single(key), own))
        .thenApply(
            capture -> {
              String value = RowSearch.values(capture).get(key);
              return new Change(own, key, value, value);
            });
  }
}
