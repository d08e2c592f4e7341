package io.ledgerwatch.harness.loss;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.IntentLogReader;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.audit.capture.Capture;
import io.ledgerwatch.audit.capture.Layout;
import io.ledgerwatch.audit.capture.Piece;
import io.ledgerwatch.harness.Futures;
import io.ledgerwatch.harness.capture.Auditors;
import io.ledgerwatch.harness.check.Window;
import io.ledgerwatch.wire.Loop;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Places lost transfers that no reply has placed. A copy's history may still list them: just before
 * the break that a crash left in it, or because that copy did not go back.
 */
record LastCommits(Loop loop, Auditors auditors, IntentLogReader ledger) {
  private static final Duration LIMIT = Duration.ofSeconds(2);
  private static final Comparator<Placed> EARLIEST =
      Comparator.comparingLong(Placed::position).thenComparing(one -> one.transfer().wasFenced());

  /** A transfer that a history lists, and its position there. */
  record Placed(Transfer transfer, long position) {}

  /** The earliest on any member that has a log of its own, and no old reads. */
  CompletableFuture<Optional<Placed>> first(
      Window verified, Map<String, Long> newest, Predicate<TransferId> isLost) {
    Layout layout = auditors.layout();
    return Futures.all(
            newest.entrySet().stream()
                .filter(copy -> layout.hasSeparateLog(copy.getKey()))
                .map(c -> first(c.getKey(), verified.own(c.getKey()), c.getValue(), isLost))
                .toList())
        .thenApply(all -> all.stream().flatMap(Optional::stream).min(EARLIEST));
  }

  /**
   * The first lost transfer that had committed, before the first break in a stretch, if it has one.
   */
  private CompletableFuture<Optional<Placed>> first(
      String copy, long after, long through, Predicate<TransferId> isLost) {
    return find(copy, after, through, isLost).thenCompose(this::firstCommitted);
  }

  /**
   * The earliest lost transfer that the ledger check has seen settled, or that a copy with the
   * members' positions still lists in a stretch.
   *
   * @param through where the stretch ends on each copy
   */
  CompletableFuture<Optional<Placed>> firstListed(
      Map<TransferId, Long> settled,
      long after,
      Map<String, Long> through,
      Predicate<TransferId> isLost) {
    return Futures.all(
            through.entrySet().stream()
                .filter(copy -> auditors.layout().isNumbered(copy.getKey()))
                .map(c -> read(c.getKey(), KeyRange.table(Keys.RECEIPTS), after, c.getValue()))
                .toList())
        .thenCompose(
            captures -> {
              Map<TransferId, Long> all = new HashMap<>(settled);
              all.keySet().removeIf(isLost.negate());
              captures.forEach(one -> one.ifPresent(read -> all.putAll(positions(read, isLost))));
              return firstCommitted(all);
            });
  }

  /** The earliest of some listed transfers. One that was fenced had committed before the loss. */
  private CompletableFuture<Optional<Placed>> firstCommitted(Map<TransferId, Long> positions) {
    return ledger
        .transfers(TransferId.byStream(positions.keySet()))
        .thenApplyAsync(
            records ->
                earliest(
                    records.stream()
                        .filter(one -> one.outcome() == Outcome.COMMITTED || one.wasFenced()),
                    positions),
            loop);
  }

  static Optional<Placed> earliest(Stream<Transfer> listed, Map<TransferId, Long> positions) {
    return listed
        .map(one -> new Placed(one, positions.getOrDefault(TransferId.of(one), 0L)))
        .min(EARLIEST);
  }

  private CompletableFuture<Map<TransferId, Long>> find(
      String copy, long after, long through, Predicate<TransferId> wanted) {
    return servedThrough(copy, after, after, through + 1)
        .thenCompose(
            end -> read(copy, KeyRange.table(Keys.RECEIPTS), after, end < through ? end : after))
        .thenApply(capture -> capture.map(found -> positions(found, wanted)).orElse(Map.of()));
  }

  private CompletableFuture<Long> servedThrough(String copy, long after, long good, long bad) {
    if (bad - good <= 1) {
      return CompletableFuture.completedFuture(good);
    }
    long middle = good + (bad - good) / 2;
    return read(copy, KeyRange.single(Heartbeat.KEY), after, middle)
        .thenCompose(
            served ->
                served.isPresent()
                    ? servedThrough(copy, after, middle, bad)
                    : servedThrough(copy, after, good, middle));
  }

  private CompletableFuture<Optional<Capture>> read(
      String copy, KeyRange range, long after, long through) {
    return after < through
        ? auditors
            .patience()
            .within(loop, LIMIT, auditors.read(Piece.history(copy, range, after, through)))
        : CompletableFuture.completedFuture(Optional.empty());
  }

  private static Map<TransferId, Long> positions(Capture capture, Predicate<TransferId> wanted) {
    Map<TransferId, Long> positions = new HashMap<>();
    addPositions(capture.changesIn(KeyRange.ALL), wanted, positions);
    return positions;
  }

  /** Adds where each wanted transfer's receipt was first written. */
  static void addPositions(
      Changes changes, Predicate<TransferId> wanted, Map<TransferId, Long> positions) {
    for (int i = 0; i < changes.size(); i++) {
      Receipt receipt = Receipt.read(changes.after(), i);
      if (receipt != null && !receipt.fences()) {
        TransferId id =
            new TransferId(Streams.ofSlotKey(changes.keys().get(i)), receipt.sequence());
        if (wanted.test(id)) {
          positions.putIfAbsent(id, changes.versions().get(i));
        }
      }
    }
  }
}
