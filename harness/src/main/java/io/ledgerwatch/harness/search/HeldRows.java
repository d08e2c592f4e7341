package io.ledgerwatch.harness.search;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Promise;
import io.ledgerwatch.audit.capture.Capture;
import io.ledgerwatch.audit.capture.Layout;
import io.ledgerwatch.audit.capture.Piece;
import io.ledgerwatch.audit.exhibit.Exhibit;
import io.ledgerwatch.audit.exhibit.Exhibit.Change;
import io.ledgerwatch.audit.exhibit.PlacementExhibit;
import io.ledgerwatch.audit.exhibit.PlacementExhibit.Shown;
import io.ledgerwatch.audit.exhibit.StepExhibit;
import io.ledgerwatch.audit.judge.Text;
import io.ledgerwatch.audit.search.RowSearch;
import io.ledgerwatch.audit.search.WindowSearch;
import io.ledgerwatch.harness.Futures;
import io.ledgerwatch.harness.capture.Auditors;
import io.ledgerwatch.harness.check.Windows;
import io.ledgerwatch.wire.Loop;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongUnaryOperator;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * Reads what a copy held where its history lacks a write that another's has. That alone does not
 * show the write to be missing. A binlog leaves out one that changes nothing, a member of etcd
 * refuses a transfer whose rows were wrong already, and a follower that is loaded again shows
 * receipts that the others have had for long.
 *
 * <p>A copy that no longer answers may have written such a row again before it went, and its
 * history then shows what the row held. A borrower is not read: its past rows are worked out from
 * the lender's.
 *
 * @param unanswered is run if an exhibit has to wait for a row, so that the search is made again
 */
record HeldRows(
    Loop loop,
    Auditors auditors,
    Windows windows,
    Executor slowWork,
    WindowSearch search,
    ToLongFunction<String> start,
    Runnable unanswered) {
  private static final Duration LIMIT = Duration.ofMillis(1500);

  /** A read that is rolled back also waits for some heartbeats. */
  private static final Duration ROLLED_BACK_LIMIT = Duration.ofSeconds(4);

  /** A copy that is only slow has ever more history, and is asked for the row again anyway. */
  private static final int LATER_WINDOWS = 32;

  CompletableFuture<List<Exhibit>> add(List<Exhibit> exhibits) {
    return Futures.all(exhibits.stream().map(this::add).toList());
  }

  private CompletableFuture<Exhibit> add(Exhibit exhibit) {
    if (exhibit instanceof PlacementExhibit placement) {
      return add(placement);
    }
    return exhibit instanceof StepExhibit step ? add(step) : completedFuture(exhibit);
  }

  private CompletableFuture<Exhibit> add(StepExhibit step) {
    List<Long> keys = step.writtenOnlyByPeers();
    if (keys.isEmpty() || !auditors.layout().hasOwnSlots(step.copy())) {
      return completedFuture(step);
    }
    long own = step.changes().get(0).own();
    return read(step.copy(), keys, key -> own)
        .thenCompose(rows -> orAsOverwritten(step.copy(), own, keys, rows))
        .thenApply(
            rows -> {
              if (rows.size() < keys.size()) {
                if (listsEveryWrite(step)) {
                  return step;
                }
                unanswered.run();
              }
              return step.holding(rows);
            });
  }

  /** Adds each row that was not read, as the next write to it in the copy's history found it. */
  private CompletableFuture<List<Change>> orAsOverwritten(
      String copy, long own, List<Long> keys, List<Change> read) {
    List<Piece> later =
        windows.unverified().stream()
            .filter(window -> window.readOn().contains(copy) && window.own(copy) > own)
            .map(window -> window.history(copy))
            .takeWhile(history -> !history.isGap())
            .limit(LATER_WINDOWS)
            .flatMap(history -> history.pieces().stream())
            .toList();
    if (read.size() == keys.size() || !auditors.layout().listsCommits(copy)) {
      return completedFuture(read);
    }
    List<Long> unread =
        keys.stream().filter(key -> read.stream().noneMatch(row -> row.key() == key)).toList();
    return auditors
        .patience()
        .some(loop, LIMIT, unread, key -> auditors.captured(later, KeyRange.single(key)))
        .thenApply(
            histories ->
                Stream.concat(
                        read.stream(),
                        histories.values().stream().flatMap(one -> heldAt(own, one).stream()))
                    .toList());
  }

  private static Optional<Change> heldAt(long own, Capture historyOfARow) {
    return RowSearch.changes(historyOfARow).stream()
        .filter(change -> change.own() > own)
        .min(Comparator.comparingLong(Change::own))
        .map(next -> new Change(own, next.key(), next.before(), next.before()));
  }

  /** Whatever such a member held, it did not make a write that its history lacks. */
  private boolean listsEveryWrite(StepExhibit step) {
    Layout layout = auditors.layout();
    return step.grain() == StepExhibit.Grain.POSITION
        && layout.members().contains(step.copy())
        && layout.store().promises().contains(Promise.HISTORY_LISTS_EVERY_WRITE);
  }

  private CompletableFuture<Exhibit> add(PlacementExhibit placement) {
    List<Long> keys =
        placement.copies().stream()
            .flatMap(
                shown ->
                    Stream.concat(
                        shown.rows().stream(),
                        shown.receipts().stream().map(PlacementExhibit.Write::slot)))
            .map(Change::key)
            .distinct()
            .toList();
    return Futures.all(placement.copies().stream().map(one -> add(placement, one, keys)).toList())
        .thenApply(
            copies -> new PlacementExhibit(placement.id(), placement.logged(), spokenFor(copies)));
  }

  /** A follower alone is no witness against a member whose slot could not be read. */
  private List<Shown> spokenFor(List<Shown> copies) {
    List<String> members = auditors.layout().members();
    List<Shown> showing = copies.stream().filter(one -> !one.receipts().isEmpty()).toList();
    if (showing.isEmpty() || showing.stream().anyMatch(one -> members.contains(one.copy()))) {
      return copies;
    }
    List<Shown> known =
        copies.stream()
            .filter(
                one ->
                    !members.contains(one.copy())
                        || one.rows().stream().anyMatch(row -> Text.isSlot(row.key())))
            .toList();
    if (known.size() < copies.size()) {
      unanswered.run();
    }
    return known;
  }

  private CompletableFuture<Shown> add(PlacementExhibit placement, Shown shown, List<Long> keys) {
    Layout layout = auditors.layout();
    String copy = shown.copy();
    if (keys.isEmpty() || !shown.receipts().isEmpty() || !layout.hasOwnSlots(copy)) {
      return completedFuture(shown);
    }
    long began = start.applyAsLong(copy);
    // With positions of its own, it may have used the slot again in the step that comes before.
    return CompletableFuture.supplyAsync(() -> search.preceding(placement.id(), copy), slowWork)
        .thenComposeAsync(
            own ->
                read(
                    copy,
                    keys,
                    key -> Text.isSlot(key) && !shown.numbered() ? began : Math.max(own, began)),
            loop)
        .thenApply(rows -> new Shown(copy, shown.numbered(), shown.heartbeatAt(), List.of(), rows));
  }

  /** The rows that come in time, each as a change that changes nothing. */
  private CompletableFuture<List<Change>> read(String copy, List<Long> keys, LongUnaryOperator at) {
    Duration limit = auditors.layout().kind(copy).oldReads() ? LIMIT : ROLLED_BACK_LIMIT;
    return auditors
        .patience()
        .some(loop, limit, keys, key -> read(copy, key, at.applyAsLong(key)))
        .thenApply(rows -> List.copyOf(rows.values()));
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
