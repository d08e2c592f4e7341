package io.ledgerwatch.harness.check;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.audit.capture.Piece;
import io.ledgerwatch.audit.offchain.HistoryTail;
import io.ledgerwatch.harness.capture.Auditors;
import io.ledgerwatch.wire.Loop;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Ends a window on a copy that goes on applying the others' commits without their heartbeats. Where
 * each member tests conditions by itself, as in etcd, one that skipped a heartbeat refuses all
 * later ones. If it promises the members' positions, it is compared with them at theirs.
 *
 * <p>A deposed copy may go on committing too, for any time. But it has no transfer that the others
 * committed after the first heartbeat that it lacks.
 */
final class MissingHeartbeats {
  private static final long PATIENCE_NANOS = Duration.ofSeconds(3).toNanos();

  private final Loop loop;
  private final Windows windows;
  private final Auditors auditors;
  private final String copy;
  private final long found;
  private final long foundAt;
  private boolean past;
  private long pastAt;
  private long previous;

  /** Its newest position at the last comparison. Once load stops, it may never have another. */
  private long compared;

  private long comparedWindows = 4;
  private CompletableFuture<Boolean> follows = CompletableFuture.completedFuture(false);

  /** Watches one wait, for a heartbeat above the ordinal {@code found} and its position. */
  MissingHeartbeats(
      Loop loop, Windows windows, Auditors auditors, String copy, long found, long foundAt) {
    this.loop = loop;
    this.windows = windows;
    this.auditors = auditors;
    this.copy = copy;
    this.found = found;
    this.foundAt = foundAt;
  }

  /**
   * Takes the newest position of a copy that shows no new heartbeat. Once the copy has followed the
   * others past the position where they have one, gives that heartbeat and position; else nothing.
   */
  Map<Heartbeat, Long> standIn(long newest) {
    Map<Heartbeat, Long> passed = windows.lastPassedBy(copy, found, newest);
    if (!past || newest < previous) {
      pastAt = loop.nanoTime();
      compared = 0;
      follows = CompletableFuture.completedFuture(false);
    }
    past = !passed.isEmpty();
    previous = newest;
    if (follows.getNow(false)) {
      return passed;
    }
    if (past
        && newest > compared
        && follows.isDone()
        && loop.nanoTime() - pastAt > PATIENCE_NANOS) {
      pastAt = loop.nanoTime();
      compared = newest;
      comparedWindows = Math.min(2 * comparedWindows, Integer.MAX_VALUE);
      follows = sharesATransfer(newest);
    }
    return Map.of();
  }

  /** Compares the first windows that it missed with the copy that has shown most of them. */
  private CompletableFuture<Boolean> sharesATransfer(long newest) {
    String other =
        auditors.layout().copies().stream()
            .filter(auditors.layout()::isNumbered)
            .max(Comparator.comparingLong(one -> missedAt(one).getCount()))
            .orElseThrow();
    LongSummaryStatistics missed = missedAt(other);
    return transfers(other, missed.getMin(), missed.getMax())
        .thenCombine(
            transfers(copy, foundAt, Math.min(newest, missed.getMax())),
            (theirs, own) -> !Collections.disjoint(theirs, own))
        .exceptionally(unread -> false);
  }

  private LongSummaryStatistics missedAt(String other) {
    return windows.after(found).stream()
        .filter(window -> window.positions.containsKey(other))
        .limit(comparedWindows)
        .mapToLong(window -> window.own(other))
        .summaryStatistics();
  }

  private CompletableFuture<Set<TransferId>> transfers(String of, long after, long through) {
    return after >= through
        ? CompletableFuture.completedFuture(Set.of())
        : auditors
            .read(Piece.history(of, KeyRange.table(Keys.RECEIPTS), after, through))
            .thenApply(history -> HistoryTail.of(history).receipts().keySet());
  }
}
