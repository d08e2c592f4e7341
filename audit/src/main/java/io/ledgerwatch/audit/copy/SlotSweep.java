package io.ledgerwatch.audit.copy;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ledgerwatch.api.Changes;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;

/**
 * Holds all slots of a copy against its lender's, at a heartbeat that no transfer follows, as the
 * last one is. That finds the slots that were added, changed or deleted after their receipts came.
 *
 * @param rows reads the copy at the lender's positions
 * @param leftOver whether a slot may be an earlier run's
 */
record SlotSweep(Copy lender, Copy rows, LongPredicate leftOver, Departures departures) {
  /**
   * Puts what differs at the first heartbeat after the last transfer, which is not later than the
   * one that closes the run.
   *
   * @param ahead the heartbeats that the audit has not been shown
   * @param through the one of them that the audit is about to be shown
   * @param lastTransfer the position of the last one up to there, or any before them all
   */
  CompletableFuture<Void> check(List<SeenHeartbeat> ahead, long through, long lastTransfer) {
    int at = ahead.stream().map(SeenHeartbeat::position).toList().lastIndexOf(through);
    if (at < 0 || !Inventions.isOpen(ahead.get(at).text()) || !departures.isEmpty()) {
      return completedFuture(null);
    }
    // The next window is asked first, as all the rest may be minutes of history.
    long next = ahead.get(Math.min(at + 1, ahead.size() - 1)).position();
    SeenHeartbeat first =
        ahead.stream().filter(beat -> beat.position() >= lastTransfer).findFirst().orElseThrow();
    return isIdle(through, next)
        .thenCompose(
            idle ->
                idle
                    ? lender.newest().thenCompose(newest -> isIdle(next, newest))
                    : completedFuture(false))
        .thenCompose(idle -> idle ? compare(through, first) : completedFuture(null));
  }

  private CompletableFuture<Boolean> isIdle(long after, long through) {
    return TransferColumns.in(lender, after, through).thenApply(later -> later.size() == 0);
  }

  private CompletableFuture<Void> compare(long position, SeenHeartbeat first) {
    return lender
        .rows(position, WantedRows.SLOTS)
        .thenAcceptBoth(
            rows.rows(position, WantedRows.SLOTS),
            (due, held) -> {
              Changes wrong = Differences.between(due, held, true);
              IntStream.range(0, wrong.size())
                  .filter(i -> !wrong.before().isAbsent(i) || !leftOver.test(wrong.keys().get(i)))
                  .forEach(i -> departures.wrote(first.position(), wrong, i));
            });
  }
}
